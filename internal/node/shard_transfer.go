package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store"
)

// handoverTimeout bounds how long one attempt of a handover keeps a region from its shard.
const handoverTimeout = 5 * time.Second

var transferBackoff = backoff.Backoff{Min: restartDelay, Max: maxServerBackoff}

var errTargetRecovering = errors.New("its replica is recovering")

// A transferPlan names the hubs to which a replica must push all that it holds. The zero value is no transfer.
type transferPlan struct {
	// isDeletion tells that the replica is leaving, and targets are the active ones. Otherwise it hands over to the only target.
	isDeletion bool
	targets    []shard.Hub
}

// A shardTransfer repeats its plan until it is stopped. It stores no progress but the targets' checkpoints, so a restart resumes it.
type shardTransfer struct {
	transferPlan
	stop      context.CancelFunc
	ended     chan struct{}
	percent   atomic.Int32
	lastError atomic.Pointer[string]
}

func (f *shardFollower) planTransfer(shardMap *shard.Map, s shard.Shard) transferPlan {
	n := f.node
	if _, err := n.store.Database(s.QualifyName(shardMap.Database)); errors.Is(err, store.ErrDatabaseNotFound) {
		return transferPlan{}
	}
	switch slot, state := shardMap.GetSlot(s, n.options.Name), shardMap.GetReplicaState(s, n.options.Name); {
	case state == shard.ReplicaLeaving:
		return transferPlan{true, shardMap.ListReplicas(s, n.options.Region)}
	case state == shard.ReplicaActive && slot.IsNextReady:
		next, _ := shardMap.FindHub(slot.Next)
		return transferPlan{false, []shard.Hub{next}}
	}
	return transferPlan{}
}

func (f *shardFollower) getTransfer(s shard.Shard) *shardTransfer {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.transfers[s.Index]
}

// stopOtherTransfer returns once no transfer of s runs with another plan. It unseals a replica that stays.
func (f *shardFollower) stopOtherTransfer(s shard.Shard, plan transferPlan) {
	t := f.getTransfer(s)
	if t == nil || t.isDeletion == plan.isDeletion && slices.Equal(t.targets, plan.targets) {
		return
	}
	t.stop()
	<-t.ended
	if database, err := f.node.store.Database(s.QualifyName(f.link.Database)); err == nil && !plan.isDeletion {
		database.Unseal()
		f.node.gates.announceChange()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.transfers, s.Index)
}

func (f *shardFollower) startTransfer(s shard.Shard, plan transferPlan) {
	n := f.node
	if plan.targets == nil || f.getTransfer(s) != nil || n.supervisor.BeginTask() != nil {
		return
	}
	ctx, stop := context.WithCancel(n.supervisor.Lifetime())
	t := &shardTransfer{transferPlan: plan, stop: stop, ended: make(chan struct{})}
	f.mutex.Lock()
	f.transfers[s.Index] = t
	f.mutex.Unlock()
	go func() {
		defer n.supervisor.EndTask()
		defer close(t.ended)
		for delay := time.Duration(0); notify.Sleep(ctx, delay); delay = transferBackoff.Double(delay) {
			err := n.supervisor.RunOnline(ctx, func(ctx context.Context) error { return f.attemptTransfer(ctx, s, t) })
			if err != nil && ctx.Err() == nil && t.lastError.Swap(new(err.Error())) == nil {
				n.logger.Warn("cannot move the shard yet; retrying", "shard", s.Index, "error", err)
			}
		}
	}()
}

func (f *shardFollower) attemptTransfer(ctx context.Context, s shard.Shard, t *shardTransfer) error {
	n := f.node
	database, err := n.store.Database(s.QualifyName(f.link.Database))
	if errors.Is(err, store.ErrDatabaseNotFound) {
		return nil
	} else if err != nil {
		return err
	} else if err := n.CheckReady(authDatabase); err != nil {
		return err // A target may have been revoked.
	}
	defer n.gates.announceChange()
	if t.isDeletion {
		return n.deleteReplica(ctx, database, t)
	}
	// The first push is the long one, and clients continue during it.
	if err := n.pushReplica(ctx, database, t.targets[0], t); err != nil {
		return err
	}
	localCount, err := n.copyLocalRecords(ctx, database, t.targets[0], 0)
	if err == nil {
		err = n.sendReplicaState(ctx, database, t.targets[0], ReplicaState{RevsLimit: database.RevsLimit()}, nil)
	}
	if err != nil {
		return err
	}
	if err = n.handOver(ctx, database, s, t, localCount); err != nil && ctx.Err() == nil {
		database.Unseal()
	}
	return err
}

// handOver lets the region read its own writes across a move: the target serves only once it holds all that database has confirmed.
func (n *Node) handOver(ctx context.Context, database *store.Database, s shard.Shard, t *shardTransfer, localCount uint64) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	target := t.targets[0]
	if err := database.Seal(); err != nil {
		return err
	}
	n.endIncomingSessions(database)
	if err := n.pushReplica(ctx, database, target, t); err != nil {
		return err
	} else if _, err := n.copyLocalRecords(ctx, database, target, localCount); err != nil {
		return err
	}
	n.logger.Info("handing the shard over", "shard", s.Index, "hub", target.Name)
	return n.UpdateShardMap(func(current *shard.Map) (*shard.Map, error) { return current.CompleteMove(s, target.Name), nil })
}

// deleteReplica deletes database once two other hubs have acknowledged its final state. Each of them has admitted the push,
// so it was not leaving then, and its own deletion would need the same proof for a state that includes this one.
func (n *Node) deleteReplica(ctx context.Context, database *store.Database, t *shardTransfer) error {
	if err := database.Seal(); err != nil {
		return err
	}
	for _, target := range t.targets {
		if err := n.pushReplica(ctx, database, target, t); err != nil {
			return err
		} else if err := n.copyReplicaRetentions(ctx, database, target); err != nil {
			return err
		}
	}
	// Each region has its own local documents.
	if _, err := n.copyLocalRecords(ctx, database, t.targets[0], 0); err != nil {
		return err
	}
	n.logger.Info("deleting the replica, which two other hubs hold", "database", database.Name(), "hubs", []string{t.targets[0].Name, t.targets[1].Name})
	return n.store.DeleteDatabase(database.Name())
}

// pushReplica returns nil once target durably holds every document that database held at the call.
func (n *Node) pushReplica(ctx context.Context, database *store.Database, target shard.Hub, t *shardTransfer) error {
	credentials := n.getLink(authDatabase)
	if target.Name == n.options.Name || credentials == nil {
		return errors.New("the shard awaits its new hub")
	}
	var stored storedStatus
	if _, err := database.DecodeMetadata(statusKey, &stored); err != nil {
		return err
	}
	// A recovering target may await a leaving replica, but its acknowledgements permit no deletion.
	isRecovering := false
	client := n.newClient(database, func(replicate.Server) (replicate.ClientOptions, error) {
		options := replicate.ClientOptions{Options: n.buildSessionOptions(database.WithAccess(store.FullAccess)), Push: true, Linked: true}
		options.ReplicaID = cmp.Or(stored.ReplicaID, database.CurrentEpoch().ID) // A recovering hub refuses a client without one.
		options.OnProgress = func(progress replicate.Progress) { t.percent.Store(int32(progress.Percent())) }
		options.OnHello = func(peer *protocol.Hello) error {
			if peer.Name != target.Name || !isFullReplica(Role(peer.Role), peer.HeldChannels) {
				return fmt.Errorf("the server is the %s %q", peer.Role, peer.Name)
			} else if isRecovering = peer.Coverage != nil; isRecovering && !t.isDeletion {
				return errTargetRecovering
			}
			return auth.CheckNotRevoked(credentials.database, peer.Name)
		}
		return options, nil
	})
	client.Servers = []replicate.Server{{Name: remote.RedactURL(target.URL), Connect: func(ctx context.Context) (transport.Connection, error) {
		return n.connect(ctx, target.URL, database.Name(), credentials.getToken())
	}}}
	result, err := client.RunOnce(ctx)
	if err == nil && isRecovering {
		err = errTargetRecovering
	}
	// A sealed database has no later change that could excuse an unsettled session.
	if err == nil && database.IsSealed() && (!result.Push.Settled || result.Push.DeferredCount > 0) {
		err = fmt.Errorf("%w: %d documents are deferred", ErrIncomplete, result.Push.DeferredCount)
	}
	if err != nil {
		return fmt.Errorf("push to hub %q: %w", target.Name, err)
	}
	return nil
}
