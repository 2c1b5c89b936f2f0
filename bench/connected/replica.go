package connected

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/workload"
)

// A replica is a tablet or a depot: a database, and the continuous client of its link.
type replica struct {
	name, role, token string
	channels          []string
	crews             []*crew
	// slot is the replica's index in crew.replicas, and firstHub that of the hub which it prefers.
	slot, firstHub int
	handle         *store.Handle
	engine         *replicate.Engine

	// stopLink returns once runLink has. It is nil while that is not running.
	stopLink func() error

	// edits is replicate.Wakeups.Edits, and editSequence is at least the sequence of the latest edit.
	edits                          chan struct{}
	editSequence, uploadedSequence atomic.Uint64
	// hasCaughtUp lasts from the first catch-up of runLink until that returns.
	hasCaughtUp atomic.Bool
	// settledHub is the hub of the latest session that has caught up.
	settledHub atomic.Int32
}

// runLink syncs until ctx ends. It calls onCaughtUp once for each session that catches up.
func (r *replica) runLink(ctx context.Context, h *hubs, onCaughtUp func(), onFailure func(error)) error {
	defer r.hasCaughtUp.Store(false)
	tlsConfig, err := h.secrets.TLS.LoadClientConfig()
	if err != nil {
		return err
	}
	httpClient, database := remote.NewSyncClient(tlsConfig), r.handle.Database()
	client := &replicate.Client{Engine: r.engine, Wakeups: replicate.Wakeups{Edits: r.edits}, MaxBackoff: 30 * time.Second, Random: rand.New(rand.NewPCG(database.CurrentEpoch().ID, 0))}
	client.OnFailure = func(err error) {
		onFailure(err)
		// As on a node, an edit that a session has left behind ends one delay.
		if sequence := r.editSequence.Swap(0); sequence > r.uploadedSequence.Load() {
			notify.Send(r.edits)
		}
	}
	for offset := range hubCount {
		hub := h.nodes[r.firstHub^offset]
		client.Servers = append(client.Servers, replicate.Server{Name: hub.Name, Connect: func(ctx context.Context) (transport.Connection, error) {
			return transport.ConnectWebSocket(ctx, httpClient, hub.URL(), harness.DatabaseName, http.Header{"Authorization": {"Bearer " + r.token}})
		}})
	}
	client.Prepare = func(server replicate.Server) (replicate.ClientOptions, error) {
		hubIndex, isReported := r.firstHub, false
		if server.Name != client.Servers[0].Name {
			hubIndex = r.firstHub ^ 1
		}
		options := r.buildOptions()
		options.OnProgress = func(progress replicate.Progress) {
			if progress.CaughtUp && !isReported {
				isReported = true
				onCaughtUp()
				r.settledHub.Store(int32(hubIndex))
				r.hasCaughtUp.Store(true)
			}
		}
		return options, nil
	}
	client.NewStandbyClient = func(index int) *replicate.Client {
		prepare := func(replicate.Server) (replicate.ClientOptions, error) {
			options := r.buildOptions()
			options.Continuous = false
			return options, nil
		}
		return &replicate.Client{Engine: r.engine, Servers: client.Servers[index : index+1], Prepare: prepare, MaxBackoff: time.Second, Random: rand.New(rand.NewPCG(database.CurrentEpoch().ID, 1))}
	}
	if err := client.RunContinuously(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

func (r *replica) buildOptions() replicate.ClientOptions {
	database := r.handle.Database()
	options := replicate.ClientOptions{
		Options: replicate.Options{Handle: r.handle, Name: r.name, Role: r.role, ReplicaID: database.CurrentEpoch().ID},
		Push:    true, Pull: true, Continuous: true, Linked: true, SavesPower: r.slot != depotSlot,
		PullChannels: r.channels, UploadedSequence: r.uploadedSequence.Load(),
	}
	options.OnAcknowledgement = func(m *protocol.Acknowledgement) {
		if m.Settled && m.DeferredCount == 0 && m.Through > r.uploadedSequence.Load() {
			r.uploadedSequence.Store(m.Through)
			database.SetUploadedSequence(m.Through)
		}
	}
	return options
}

// followFeed reports each durable change to its crew, as an app would see it, until ctx ends.
func (r *replica) followFeed(ctx context.Context) error {
	watcher := r.handle.Database().Watch(nil)
	defer watcher.Close()
	for position := uint64(0); ; {
		page, err := r.handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: position}}})
		if err != nil {
			return err
		}
		position = page.Through
		for _, entry := range page.Entries {
			for _, c := range r.crews {
				if document := c.byID[entry.ID]; document != nil {
					c.recordStored(document, r.slot, uint32(entry.Winner.Generation()))
				}
			}
		}
		select {
		case <-watcher.C:
		case <-ctx.Done():
			return nil
		}
	}
}

// readLeaves reads a tablet's whole feed, so that another crew's document is noticed, and one crew's part of a depot's.
func (r *replica) readLeaves(crewIndex int) (workload.Replica, error) {
	var cursor store.Cursor
	if r.slot == depotSlot {
		cursor.Channel = workload.FormatCrewChannel(crewIndex)
	}
	page, err := r.handle.Scan(store.ScanOptions{Cursors: []store.Cursor{cursor}})
	leaves := workload.Replica{}
	for _, entry := range page.Entries {
		err = cmp.Or(err, r.handle.View(entry.ID, func(document *store.Document) error {
			for _, leaf := range document.State.Leaves() {
				loaded, err := document.LoadLeaf(leaf)
				if err != nil {
					return err
				}
				leaves[entry.ID] = append(leaves[entry.ID], workload.Leaf{Revision: leaf.ID.String(), ContentHash: workload.HashContent(loaded.Body[1:], nil), IsDeleted: leaf.Deleted})
			}
			return nil
		}))
	}
	return leaves, err
}
