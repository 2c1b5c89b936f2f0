package node

import (
	"context"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// completeKey lists the channels that a database holds completely, while others of its
// subscription are being backfilled. A client believes removals only from a server that holds
// its channels completely, so this list shrinks before the subscription does, and grows after
// the backfill. Either change ends the incoming sessions, which announced the previous list.
const completeKey = "link/complete"

var errComparisonsChanged = errors.New("the channels that the server holds have changed")

// readCompleteChannels returns nil if the whole subscription is complete.
func readCompleteChannels(database *store.Database) (channels []string, err error) {
	_, err = database.DecodeMetadata(completeKey, &channels)
	return channels, err
}

type cachedChannels struct {
	epoch    uint64
	channels []string
}

// getCompleteChannels is readCompleteChannels for the session with ctx, which is in Node.sessions.
func (n *Node) getCompleteChannels(ctx context.Context, database *store.Database) ([]string, error) {
	epoch := database.CurrentEpoch().ID
	n.mutex.Lock()
	cached := n.completeChannels[database.Name()]
	n.mutex.Unlock()
	if cached.epoch == epoch {
		return cached.channels, nil
	}
	channels, err := readCompleteChannels(database)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// A change since the read has either cancelled ctx or will delete the entry.
	if err == nil && ctx.Err() == nil {
		n.completeChannels[database.Name()] = cachedChannels{epoch, channels}
	}
	return channels, err
}

// isEqualSubscription tells nil, which is every channel, from an empty list.
func isEqualSubscription(first, second []string) bool {
	return slices.Equal(first, second) && (first == nil) == (second == nil)
}

// applySubscription is repeated at every start, so a crash between its steps is harmless.
func (n *Node) applySubscription(database *store.Database, channels []string) error {
	previous := database.Subscription()
	if isEqualSubscription(previous, channels) {
		return nil
	}
	complete, err := readCompleteChannels(database)
	if err != nil {
		return err
	}
	switch {
	case complete != nil:
	case previous != nil:
		complete = previous
	case database.DurableSequence() > 0:
		complete = channels
	}
	isRemoved := func(channel string) bool { return channels != nil && !slices.Contains(channels, channel) }
	complete = slices.DeleteFunc(append([]string{}, complete...), isRemoved)
	if err := database.PutMetadata(store.EncodeMetadata(completeKey, complete)); err != nil {
		return err
	}
	n.endIncomingSessions(database)
	if previous == nil || channels == nil || slices.ContainsFunc(previous, isRemoved) {
		if err := replicate.DeleteSubscriptionCheckpoints(database); err != nil {
			return err
		}
	}
	return database.SetSubscription(channels)
}

// completeBackfill follows a pull of the whole subscription from a server that vouched for it.
func (l *link) completeBackfill() error {
	complete, err := readCompleteChannels(l.database)
	if err != nil || complete == nil {
		return err
	}
	if err := l.database.PutMetadata(store.MetadataEntry{Key: completeKey}); err != nil {
		return err
	}
	l.node.endIncomingSessions(l.database)
	return nil
}

func (n *Node) endIncomingSessions(database *store.Database) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.completeChannels, database.Name())
	for s := range n.sessions {
		if s.handle.Database() == database {
			s.cancel(errComparisonsChanged)
		}
	}
}
