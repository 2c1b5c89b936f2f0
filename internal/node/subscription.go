package node

import (
	"context"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/node/gateway"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// completeKey lists the channels that a database holds completely, while others of its
// subscription are being backfilled. A client believes removals only from a server that holds
// its channels completely, so this list shrinks before the subscription does, and grows after
// the backfill. Either change ends the incoming sessions that it affects.
const completeKey = "link/complete"

var errComparisonsChanged = errors.New("the channels that the server holds have changed")

// readCompleteChannels returns nil if the whole subscription is complete.
func readCompleteChannels(database *store.Database) (channels []string, err error) {
	_, err = database.DecodeMetadata(completeKey, &channels)
	return channels, err
}

type cachedChannels struct {
	// epoch is 0 if nothing is cached. version counts the invalidations.
	epoch, version uint64
	channels       []string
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
	// A change since the read has either raised the version or will do so.
	if err == nil && ctx.Err() == nil && n.completeChannels[database.Name()].version == cached.version {
		n.completeChannels[database.Name()] = cachedChannels{epoch, cached.version, channels}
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
	n.endAffectedSessions(database, previous, channels)
	if previous == nil || channels == nil || slices.ContainsFunc(previous, isRemoved) {
		if err := replicate.DeleteSubscriptionCheckpoints(database); err != nil {
			return err
		}
	}
	return database.SetSubscription(channels)
}

// defersRemovedDocument reports whether a backfill has deferred a document that is still dropped or hidden here. A client would
// believe its removal, which dates from the earlier subscription. listed are some of deferredCount documents.
func (l *link) defersRemovedDocument(listed []replicate.Deferral, deferredCount int) (bool, error) {
	if deferredCount == 0 {
		return false, nil
	}
	if complete, err := readCompleteChannels(l.database); err != nil || complete == nil {
		return false, err
	}
	return l.database.HasPendingRemoval(func(id string) bool {
		return deferredCount > len(listed) || slices.ContainsFunc(listed, func(deferral replicate.Deferral) bool { return deferral.ID == id })
	})
}

// completeBackfill follows a pull of the whole subscription from a server that vouched for it.
// version is the subscriptionVersion of that pull.
func (l *link) completeBackfill(version uint64) error {
	if l.isShardLink() && l.publishState(func(state *gateway.State) { state.BackfillVersion = version + 1 }, nil).BackfillVersion <= l.subscriptionVersion.Load() {
		return nil
	}
	complete, err := readCompleteChannels(l.database)
	if err != nil || complete == nil {
		return err
	}
	if err := l.database.PutMetadata(store.MetadataEntry{Key: completeKey}); err != nil {
		return err
	}
	l.node.endAffectedSessions(l.database, complete, l.database.Subscription())
	return nil
}

func (n *Node) endIncomingSessions(database *store.Database) {
	n.endAffectedSessions(database, nil, nil)
}

// endAffectedSessions ends the incoming sessions that may read a channel which only one of two lists has. A Hello names only
// readable channels, so that of any other session stays true. If either list is nil, it ends every session.
func (n *Node) endAffectedSessions(database *store.Database, previous, current []string) {
	isChanged := map[string]bool{}
	for _, channels := range [][]string{previous, current} {
		for _, channel := range slices.Compact(slices.Sorted(slices.Values(channels))) {
			isChanged[channel] = !isChanged[channel]
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.completeChannels[database.Name()] = cachedChannels{version: n.completeChannels[database.Name()].version + 1}
	for s := range n.sessions {
		if s.handle.Database() != database {
			continue
		}
		if access := s.handle.Access(); previous == nil || current == nil || access.ReadAll || slices.ContainsFunc(access.Read, func(channel string) bool { return isChanged[channel] }) {
			s.cancel(errComparisonsChanged)
		}
	}
}
