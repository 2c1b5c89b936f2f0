package adhoc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/portmere/coppice/internal/couchclient"
	"github.com/portmere/coppice/internal/node/tasks"
	"github.com/portmere/coppice/internal/node/uploads"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/replicate/transport"
	"github.com/portmere/coppice/internal/store"
)

// errProbeNeeded tells that transferWithoutProbe started no session.
var errProbeNeeded = errors.New("the endpoints must be probed")

// transferWithoutProbe saves the two round trips of probeServer when the remote database exists
// on a Coppice server. If it does not, probeServer finds the cause.
func (m *Manager) transferWithoutProbe(ctx context.Context, r *replication) error {
	if r.request.Source.isRemote() == r.request.Target.isRemote() {
		return errProbeNeeded
	}
	source, sourceErr := m.assumeEndpoint(ctx, r.request.Source)
	target, targetErr := m.assumeEndpoint(ctx, r.request.Target)
	if sourceErr != nil || targetErr != nil {
		return errProbeNeeded
	}
	return m.transfer(ctx, source, target, r.request, r.update)
}

func (m *Manager) runReplication(ctx context.Context, r *replication) error {
	if err := m.transferWithoutProbe(ctx, r); !errors.Is(err, errProbeNeeded) {
		return err
	}
	var source, target resolvedEndpoint
	// A continuous replication has a loop of its own, which shows each error in its task.
	isFinal := func(err error) bool { return r.request.Continuous || isPermanent(err) }
	err := couchclient.RetryTransient(ctx, isFinal, func() (err error) {
		source, target, err = m.resolveEndpoints(ctx, r.request)
		return err
	})
	if err != nil {
		return err
	}
	if source.local != nil || target.local != nil {
		return m.transfer(ctx, source, target, r.request, r.update)
	}

	return m.runRelay(ctx, source, target, r)
}

// transfer moves documents between a local database and any other, with the filters of request.
func (m *Manager) transfer(ctx context.Context, source, target resolvedEndpoint, request Request, update func(func(*tasks.Task))) error {
	local, other, push := target, source, false
	if target.local == nil || !source.isRemote() {
		local, other, push = source, target, true
	}
	if isRelay := strings.HasPrefix(target.name, relayPrefix); !isRelay && (target.local != nil || target.isCoppice) {
		defer m.reportWarnings(cmp.Or(target.local, source.local), update)()
	} else {
		update(func(task *tasks.Task) { task.Warnings = nil }) // an attempt that assumed Coppice may have set them
	}
	handle := local.local.WithAccess(store.FullAccess)
	if other.local != nil || other.isCoppice && !other.usesCouchProtocol {
		return m.transferNatively(ctx, handle, other, push, request, update)
	}
	record := func(statistics couchclient.Statistics) {
		update(func(task *tasks.Task) {
			task.DocumentsRead, task.DocumentsWritten, task.WriteFailures = statistics.DocumentsRead, statistics.DocumentsWritten, statistics.WriteFailures
			task.Error, task.Deferred, task.Backlogs = "", nil, []tasks.Backlog{{RemoteCount: statistics.PendingCount}}
			if through, err := strconv.ParseUint(statistics.LastSequence, 10, 64); push && err == nil {
				task.Backlogs = []tasks.Backlog{{Source: handle, Channels: request.Channels, Ledger: uploads.Ledger{{Through: through}}}}
			}
			if statistics.LastError != "" {
				task.RecordFailure(statistics.LastError)
			}
			for _, failure := range statistics.Failures {
				task.Deferred = append(task.Deferred, replicate.Deferral{ID: failure.ID, Reason: failure.Reason, Code: protocol.ReasonRefused})
			}
		})
	}
	statistics, err := couchclient.Replicate(ctx, couchclient.Options{
		Local: handle, LocalID: m.options.Store.UUID(), RemoteURL: other.URL, Headers: other.Headers, Client: m.options.HTTPClient.Client,
		Push: push, Continuous: request.Continuous, CreateTarget: request.CreateTarget,
		Channels: request.Channels, DocumentIDs: request.DocumentIDs, Selector: request.Selector,
		Locks: &m.sessionLocks, OnProgress: record, Logger: m.options.Logger,
	})
	record(statistics)
	return err
}

func (m *Manager) transferNatively(ctx context.Context, handle *store.Handle, other resolvedEndpoint, push bool, request Request, update func(func(*tasks.Task))) error {
	var firstPush replicate.Direction
	record := func(progress replicate.Progress) {
		update(func(task *tasks.Task) {
			task.Error = ""
			if push {
				task.RecordDirection(progress.Push)
				task.DocumentsRead, task.DocumentsWritten = task.DocumentsRead+firstPush.Done, task.DocumentsWritten+firstPush.Changed
			} else {
				task.RecordDirection(progress.Pull)
				if progress.Pull.Settled || progress.Pull.Total > 0 {
					task.Backlogs = []tasks.Backlog{{RemoteCount: tasks.CountUnpulled(progress.Pull)}}
				}
			}
		})
	}
	options := replicate.ClientOptions{Options: m.options.BuildSessionOptions(handle), Push: push, Pull: !push, Continuous: request.Continuous}
	options.PushChannels, options.PullChannels = request.Channels, request.Channels
	options.OnProgress, options.Uncompressed = record, other.local != nil
	if request.DocumentIDs != nil || request.Selector != nil {
		var err error
		if options.Filter, err = replicate.NewDocumentFilter(request.DocumentIDs, request.Selector); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var targetEpoch uint64
	var isPeerHub bool
	options.OnHello = func(peer *protocol.Hello) error {
		targetEpoch, isPeerHub = peer.GetCurrentEpochID(), peer.Role == "hub"
		return nil
	}
	options.OnAcknowledgement = func(acknowledgement *protocol.Acknowledgement) {
		backlog := tasks.Backlog{Source: handle, Channels: request.Channels, Ledger: uploads.Ledger{}.AddAcknowledgement(targetEpoch, acknowledgement)}
		update(func(task *tasks.Task) { task.Backlogs = []tasks.Backlog{backlog} })
	}

	var lastFailure error
	client := m.options.NewClient(handle.Database(), func(replicate.Server) (replicate.ClientOptions, error) {
		// The caller resolves the endpoints again, which recreates a target that has lost its disk.
		if remote.GetStatusCode(lastFailure) == http.StatusNotFound {
			return options, lastFailure
		}
		for _, database := range []*store.Database{handle.Database(), other.local} {
			if database != nil && notify.IsClosed(database.Closed()) {
				return options, fmt.Errorf("database %q: %w", database.Name(), store.ErrClosed)
			}
		}
		return options, nil
	})
	client.OnFailure = func(err error) {
		lastFailure = err
		if other.isAssumed {
			cancel(errProbeNeeded)
			return
		}
		update(func(task *tasks.Task) { task.RecordFailure(err.Error()) })
	}
	client.Servers = []replicate.Server{{Name: other.redact(), IsInProcess: other.local != nil, Connect: func(ctx context.Context) (transport.Connection, error) {
		if other.local != nil {
			return transport.WrapStream(m.dialLocal(other.local)), nil
		}
		connection, err := transport.ConnectWebSocket(ctx, m.options.HTTPClient, other.serverURL, other.name, other.Headers)
		return connection.ObserveUpgrade(func(_ net.Conn, err error) error {
			other.isAssumed = other.isAssumed && err != nil
			return err
		}), err
	}}}
	if request.Continuous {
		return client.RunContinuously(ctx)
	}
	result, err := client.RunOnce(ctx)
	if err == nil && push && isPeerHub && other.local == nil && request.Channels == nil && options.Filter == nil {
		// A hub that has lost a reassignment refuses the holder's link, and only an administrator's push can return that edit.
		if options.Filter, err = m.selectRefusedHiddenDocuments(handle); options.Filter != nil {
			firstPush, options.Handle = result.Push, handle.WithHidden()
			result, err = client.RunOnce(ctx)
		}
	}
	record(result.Progress)
	return err
}

// selectRefusedHiddenDocuments returns nil if the upstream has refused no document that handle hides.
func (m *Manager) selectRefusedHiddenDocuments(handle *store.Handle) (*replicate.DocumentFilter, error) {
	ids, err := m.options.ListRefusedIDs(handle.Database().Name())
	ids = slices.DeleteFunc(ids, func(id string) bool { return handle.View(id, func(*store.Document) error { return nil }) == nil })
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	return replicate.NewHiddenDocumentFilter(ids[:min(len(ids), protocol.MaxFilterIDs)])
}

// dialLocal connects to a database of this node. The caller holds a task, and the session ends
// when the caller closes the connection.
func (m *Manager) dialLocal(database *store.Database) net.Conn {
	client, server := newBufferedPipe()
	options := m.options.BuildSessionOptions(database.WithAccess(store.FullAccess))
	options.Uncompressed = true
	// The client side reports every failure.
	m.options.Supervisor.Go(func() { _, _ = m.options.Engine.RunServer(m.options.Supervisor.Lifetime(), server, options) })
	return client
}
