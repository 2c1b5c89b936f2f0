package replicate

import (
	"context"
	"runtime"
	"time"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
)

// A move that starts from a hint reads the whole channel on both sides. So a client with many documents keeps recent
// checkpoints with its standby's server, by an occasional one-shot sync, and a move repeats only the changes since.

// standbySyncSpacing, divided by its processors, is the least time between the standby syncs that a server allows.
const standbySyncSpacing = 100 * time.Millisecond

// countUnsyncedChanges returns the local changes since both checkpoints with the server were current.
// The feed of a gateway has the changes of all shards, of which the result is one shard's mean share.
func (s *session) countUnsyncedChanges(server *serverState) (count int, isKnown bool) {
	count = int(s.database.DurableSequence() + 1 - server.syncedSequence) //nolint:gosec // The difference is small.
	return count / max(1, s.options.Handle.Shard().Count), server.syncedSequence > 0
}

// hasRecentCheckpoint tells that the checkpoints with the server cost less than the verification of a hint.
func (s *session) hasRecentCheckpoint(server *serverState) bool {
	count, isKnown := s.countUnsyncedChanges(server)
	return s.hasCostlyHints() && isKnown && count <= 2*s.engine.tuning.ReconcileThreshold
}

func (s *session) hasCostlyHints() bool {
	info := s.database.Info()
	return info.DocumentCount+info.DeletedCount >= uint64(s.engine.tuning.ReconcileThreshold) //nolint:gosec // The threshold is positive.
}

func (s *session) needsStandbySync(server *serverState) bool {
	count, isKnown := s.countUnsyncedChanges(server)
	return s.hasCostlyHints() && (!isKnown || count > s.engine.tuning.ReconcileThreshold/2)
}

// runStandbySyncs returns when ctx ends. jitterFraction is in [0, 1).
func (c *Client) runStandbySyncs(ctx context.Context, s *session, b *standby, jitterFraction float64) {
	changes := s.database.Watch(nil)
	defer changes.Close()
	server := &c.serverStates[b.serverIndex]
	for failureCount := 0; ctx.Err() == nil; {
		if !s.needsStandbySync(server) {
			select {
			case <-changes.C:
			case <-ctx.Done():
			}
			continue
		}
		// The tablets of a crew need a sync at the same time.
		delay := standbyDelays.ComputeDelay(failureCount)
		if !notify.Sleep(ctx, delay/2+time.Duration(jitterFraction*float64(delay))) {
			return
		}
		failureCount++
		// The standby hub hears only from the gateways of its own region that they are busy.
		if s.isGatewayLink() && c.Engine.isBusy() {
			continue
		}
		if status, err := b.ping(ctx, protocol.StandbySyncRequest, singleTimeout); err != nil || !status.AllowsSync {
			continue
		}
		additional := c.NewStandbyClient(b.serverIndex)
		additional.isStandbySync, additional.prefersCheckpoint = true, s.hasRecentCheckpoint(server)
		sequence := s.database.DurableSequence()
		// Deferred documents make the sync incomplete, and are part of the checkpoint.
		if result, _ := additional.RunOnce(ctx); result.Pull.Settled && result.Push.Settled {
			server.syncedSequence, failureCount = sequence+1, 0
			s.countEvent(EventStandbySync)
		}
	}
}

// allowStandbySync requires standbyRegistry.mutex. A standby sync is never urgent.
func (e *Engine) allowStandbySync() bool {
	now, spacing := time.Now(), standbySyncSpacing
	if e.tuning.CountIdleProcessors != nil {
		spacing /= time.Duration(runtime.GOMAXPROCS(0))
	}
	if now.Before(e.standbys.syncTime) || e.scheduler.CountWaiters() > 0 || e.isBusy() {
		return false
	}
	e.standbys.syncTime = selectLater(e.standbys.syncTime, now.Add(-4*spacing)).Add(spacing)
	return true
}
