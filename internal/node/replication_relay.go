package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/store"
)

// A replication between two other servers passes through a temporary database. After an
// interruption it is kept for relayLifetime, so that the same request continues.
const (
	relayPrefix   = "_relay_"
	relayUseKey   = "relay_use"
	relayLifetime = 7 * 24 * time.Hour
	// relayPushInterval lets documents reach the target while others are still being pulled.
	relayPushInterval = 5 * time.Second
)

// runRelay copies from source into a temporary database, and from that to target.
func (n *Node) runRelay(ctx context.Context, source, target resolvedEndpoint, r *replication) error {
	relay, isResumable, err := n.openRelay(r.request)
	if err != nil {
		return err
	}
	var pull, push Task // guarded by r.mutex
	var earlierWrittenCount int64
	newUpdate := func(half *Task) func(func(*Task)) {
		return func(change func(*Task)) {
			r.update(func(task *Task) {
				change(half)
				task.Warnings = push.Warnings
				task.DocumentsRead, task.DocumentsWritten = pull.DocumentsRead, earlierWrittenCount+push.DocumentsWritten
				task.WriteFailures, task.SetAside = pull.WriteFailures+push.WriteFailures, slices.Concat(pull.SetAside, push.SetAside)
				if task.backlogs, task.Error = nil, cmp.Or(pull.Error, push.Error); pull.backlogs != nil && push.backlogs != nil {
					task.backlogs = slices.Concat(pull.backlogs, push.backlogs)
				}
			})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	pulled := make(chan struct{})
	group.Go(func() error {
		err := n.transfer(ctx, source, relay, r.request, newUpdate(&pull))
		if err == nil {
			close(pulled)
		}
		return err
	})
	group.Go(func() (err error) {
		for {
			isLast := true
			if !r.request.Continuous {
				if isLast, err = waitForRelayPush(ctx, pulled, target.isCoppice); err != nil {
					return err
				}
			}
			err = n.transfer(ctx, relay, target, ReplicationRequest{Continuous: r.request.Continuous, CreateTarget: r.request.CreateTarget}, newUpdate(&push))
			if isLast || isPermanent(err) {
				return err
			}
			r.update(func(*Task) { earlierWrittenCount, push.DocumentsWritten = earlierWrittenCount+push.DocumentsWritten, 0 })
		}
	})
	err = group.Wait()
	if isResumable && err != nil && !isPermanent(err) && !errors.Is(err, errCancelled) && !errors.Is(err, ErrIncomplete) {
		return errors.Join(err, markRelayUse(relay.local))
	}
	return errors.Join(err, n.store.DeleteDatabase(relay.name))
}

// waitForRelayPush returns when the pull has finished or, if isPeriodic, after relayPushInterval.
func waitForRelayPush(ctx context.Context, pulled <-chan struct{}, isPeriodic bool) (hasPulled bool, _ error) {
	var timer <-chan time.Time
	if isPeriodic {
		timer = time.After(relayPushInterval)
	}
	select {
	case <-pulled:
		return true, nil
	case <-timer:
		return false, nil
	case <-ctx.Done():
		return false, context.Cause(ctx)
	}
}

// openRelay returns the database that an interrupted run of the same request, with the same
// credentials, has left. Beside a concurrent run it returns a private one, which is not resumable.
func (n *Node) openRelay(request ReplicationRequest) (relay resolvedEndpoint, isResumable bool, err error) {
	identity := fmt.Append(nil, request.Source)
	if isResumable = n.countReplications(request.ID()) <= 1; !isResumable {
		identity = []byte(rand.Text())
	}
	relay.name = fmt.Sprintf("%s%s_%.8x", relayPrefix, request.ID(), sha256.Sum256(identity))
	if relay.local, err = n.openOrCreateDatabase(relay.name); err == nil && isResumable {
		err = markRelayUse(relay.local)
	}
	return relay, isResumable, cmp.Or(err, n.deleteRelayDatabases())
}

func markRelayUse(database *store.Database) error {
	return database.PutMetadata(encodeMetadata(relayUseKey, time.Now()))
}

func (n *Node) countReplications(id string) (count int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for key := range n.replications {
		if strings.HasPrefix(key, id) {
			count++
		}
	}
	return count
}

// deleteRelayDatabases deletes those that no replication has used for relayLifetime.
func (n *Node) deleteRelayDatabases() error {
	for _, name := range n.store.DatabaseNames() {
		suffix, isRelay := strings.CutPrefix(name, relayPrefix)
		if id, _, _ := strings.Cut(suffix, "_"); !isRelay || n.countReplications(id) > 0 {
			continue
		}
		var useTime time.Time
		if database, err := n.store.Database(name); err == nil {
			_, _ = readJSON(database, relayUseKey, &useTime) // An unreadable one is deleted.
		}
		if time.Since(useTime).Abs() < relayLifetime {
			continue
		}
		if err := n.store.DeleteDatabase(name); err != nil && !errors.Is(err, store.ErrDatabaseNotFound) {
			return err
		}
	}
	return nil
}
