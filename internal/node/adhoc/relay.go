package adhoc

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

	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/replicate"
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
func (m *Manager) runRelay(ctx context.Context, source, target resolvedEndpoint, r *replication) error {
	relay, isResumable, err := m.openRelay(r.request)
	if err != nil {
		return err
	}
	// The relay gives a stock source's revisions new dots in each run, which would change every document on the target.
	target.usesCouchProtocol = !source.isCoppice
	var pull, push tasks.Task // guarded by r.mutex
	var earlierReadCount, earlierWrittenCount int64
	newUpdate := func(half *tasks.Task) func(func(*tasks.Task)) {
		return func(change func(*tasks.Task)) {
			r.update(func(task *tasks.Task) {
				change(half)
				task.Warnings = slices.Concat(pull.Warnings, push.Warnings)
				task.DocumentsRead, task.DocumentsWritten = earlierReadCount+pull.DocumentsRead, earlierWrittenCount+push.DocumentsWritten
				task.WriteFailures, task.Deferred = pull.WriteFailures+push.WriteFailures, slices.Concat(pull.Deferred, push.Deferred)
				task.Backlogs, task.Error = nil, cmp.Or(pull.Error, push.Error)
				if pull.Backlogs != nil && push.Backlogs != nil {
					task.Backlogs = slices.Concat(pull.Backlogs, push.Backlogs)
				}
			})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	// The receiver stores an edit without its missing content only after a search, which must end before the relay is deleted.
	waitForSearch := func(half *tasks.Task, err error) (mayRepeat bool) {
		r.update(func(*tasks.Task) { mayRepeat = slices.ContainsFunc(half.Deferred, replicate.Deferral.LacksContent) })
		return mayRepeat && errors.Is(err, replicate.ErrIncomplete) && notify.Sleep(ctx, store.SearchTimeout)
	}
	pulled := make(chan struct{})
	// incompleteError reports deferred documents, which must not keep the others from the target.
	var incompleteError error
	group.Go(func() error {
		err := m.transfer(ctx, source, relay, r.request, newUpdate(&pull))
		if waitForSearch(&pull, err) {
			r.update(func(*tasks.Task) { earlierReadCount, pull.DocumentsRead = pull.DocumentsRead-pull.WriteFailures, 0 })
			err = m.transfer(ctx, source, relay, r.request, newUpdate(&pull))
		}
		if errors.Is(err, replicate.ErrIncomplete) {
			incompleteError, err = err, nil
		}
		if err == nil {
			close(pulled)
		}
		return err
	})
	group.Go(func() (err error) {
		for hasSearched := false; ; {
			isLast := true
			if !r.request.Continuous {
				if isLast, err = waitForRelayPush(ctx, pulled, target.isCoppice); err != nil {
					return err
				}
			}
			err = m.transfer(ctx, relay, target, Request{Continuous: r.request.Continuous, CreateTarget: r.request.CreateTarget}, newUpdate(&push))
			if isLast && !hasSearched && waitForSearch(&push, err) {
				hasSearched = true
			} else if isLast || isPermanent(err) {
				return err
			}
			r.update(func(*tasks.Task) {
				earlierWrittenCount, push.DocumentsWritten = earlierWrittenCount+push.DocumentsWritten, 0
			})
		}
	})
	err = group.Wait()
	err = errors.Join(err, incompleteError)
	if isResumable && err != nil && !isPermanent(err) && !errors.Is(err, errCancelled) && !errors.Is(err, replicate.ErrIncomplete) {
		return errors.Join(err, markRelayUse(relay.local))
	}
	return errors.Join(err, m.options.Store.DeleteDatabase(relay.name))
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
func (m *Manager) openRelay(request Request) (relay resolvedEndpoint, isResumable bool, err error) {
	identity := fmt.Append(nil, request.Source)
	if isResumable = m.countReplications(request.ID()) <= 1; !isResumable {
		identity = []byte(rand.Text())
	}
	relay.name = fmt.Sprintf("%s%s_%.8x", relayPrefix, request.ID(), sha256.Sum256(identity))
	if relay.local, err = m.options.Store.OpenOrCreateDatabase(relay.name); err == nil && isResumable {
		err = markRelayUse(relay.local)
	}
	return relay, isResumable, cmp.Or(err, m.DeleteExpiredRelays())
}

func markRelayUse(database *store.Database) error {
	return database.PutMetadata(store.EncodeMetadata(relayUseKey, time.Now()))
}

func (m *Manager) countReplications(id string) (count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for key, r := range m.replications {
		if strings.HasPrefix(key, id) && !r.isQueued.Load() {
			count++
		}
	}
	return count
}

// DeleteExpiredRelays deletes the temporary databases that no replication has used for relayLifetime.
func (m *Manager) DeleteExpiredRelays() error {
	for _, name := range m.options.Store.DatabaseNames() {
		suffix, isRelay := strings.CutPrefix(name, relayPrefix)
		if id, _, _ := strings.Cut(suffix, "_"); !isRelay || m.countReplications(id) > 0 {
			continue
		}
		var useTime time.Time
		if database, err := m.options.Store.Database(name); err == nil {
			_, _ = database.DecodeMetadata(relayUseKey, &useTime) // An unreadable one is deleted.
		}
		if time.Since(useTime).Abs() < relayLifetime {
			continue
		}
		if err := m.options.Store.DeleteDatabase(name); err != nil && !errors.Is(err, store.ErrDatabaseNotFound) {
			return err
		}
	}
	return nil
}
