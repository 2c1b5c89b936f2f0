package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// Between two syncs, a manual link has no session through which its server could withdraw a report. It
// requests the report over HTTP instead: a server polls it for its clients, and an eviction confirms it first.

const (
	// manualReportLifetime bounds how long after a sync or a download a manual link requests reports.
	manualReportLifetime = 5 * time.Minute
	// reportParameter selects a serverReport instead of content. It holds the server's sequence that the report must cover.
	reportParameter = "report"
	// knownReportParameter holds the digest of a serverReport. The server delays an equal one for up to relayPollInterval.
	knownReportParameter = "known"
	// peerReportParameter selects what hubs report to each other: only the server's damaged documents.
	peerReportParameter = "peer"
	maxReportBytes      = 16 << 20
)

// A serverReport tells whether the hubs hold the server's database up to the requested sequence, apart from Excluded.
type serverReport struct {
	Epoch        uint64   `json:"epoch"`
	IsCovered    bool     `json:"covered"`
	IsSingleCopy bool     `json:"single_copy"`
	Excluded     []string `json:"excluded"`
}

func (r serverReport) computeDigest() string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%d %t %t %q", r.Epoch, r.IsCovered, r.IsSingleCopy, r.Excluded)))
}

func (n *Node) serveReport(ctx context.Context, w http.ResponseWriter, query url.Values, handle *store.Handle) error {
	sequence, err := strconv.ParseUint(query.Get(reportParameter), 10, 64)
	if err != nil {
		return fmt.Errorf("%w: `%s` must be a sequence number", ErrInvalidRequest, reportParameter)
	}
	database := handle.Database()
	loss := database.WatchReplicaLoss()
	report, err := n.buildServerReport(handle, sequence, query.Has(peerReportParameter))
	if err == nil && report.computeDigest() == query.Get(knownReportParameter) {
		select {
		case <-loss.Done():
		case <-time.After(relayPollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-database.Closed():
			return store.ErrUnavailable
		}
		report, err = n.buildServerReport(handle, sequence, query.Has(peerReportParameter))
	}
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	return json.MarshalWrite(w, report)
}

func (n *Node) buildServerReport(handle *store.Handle, sequence uint64, isForPeer bool) (report serverReport, err error) {
	database := handle.Database()
	replicas := n.getReplicas(database)
	if isForPeer {
		replicas = protocol.Replicas{Sequence: max(sequence, 1), Excluded: database.ListDamagedDocuments(protocol.MaxExclusions)}
	}
	report = serverReport{Epoch: database.CurrentEpoch().ID, IsSingleCopy: replicas.IsSingleCopy}
	if replicas.Sequence < max(sequence, 1) {
		return report, nil
	}
	excluded, err := handle.SelectAccessibleDocuments(replicas.Excluded)
	if report.IsCovered = len(excluded) < protocol.MaxExclusions; report.IsCovered {
		report.Excluded = excluded
	}
	return report, err
}

// requestReport takes the redacted URL of one of the link's servers.
func (l *link) requestReport(ctx context.Context, server string, query url.Values) (report serverReport, err error) {
	urls := slices.Concat(l.settings.Upstreams, l.settings.Peers)
	index := slices.IndexFunc(urls, func(serverURL string) bool { return remote.RedactURL(serverURL) == server })
	if index < 0 {
		return report, errLinkChanged
	}
	ctx, cancel := context.WithTimeout(ctx, relayStallTimeout)
	defer cancel()
	err = l.node.supervisor.RunOnline(ctx, func(ctx context.Context) error {
		response, err := l.sendAttachmentRequest(ctx, urls[index], query)
		if err != nil {
			return err
		}
		return remote.DecodeReply(response, maxReportBytes, &report)
	})
	return report, err
}

// finishManualSession marks group as disconnected. A server goes on polling the report of the session.
func (l *link) finishManualSession(ctx context.Context, group *serverGroup) {
	l.mutex.Lock()
	r, server, wasConnected := group.recorder, group.server, group.connected
	startsPolls := wasConnected && r.replicas.Sequence > 0 && l.node.options.Role != RoleTablet && l.settings.Database != authDatabase
	query := url.Values{reportParameter: {fmt.Sprint(group.tracker.proven.storedSequence)}}
	if startsPolls {
		r.isPolled = true
	}
	l.mutex.Unlock()
	l.recordDisconnection(group)
	if startsPolls {
		l.node.supervisor.Go(func() { l.pollReport(group, r, server, query) })
	}
	// After an error, the next sync or download evicts.
	if wasConnected && !group.isPeer && l.attachments.isOnDemand() {
		_ = l.attachments.evictOnCurrentReport(ctx, 0)
	}
}

// pollReport keeps the Replicas of r, the ended session of group, for as long as server confirms them.
func (l *link) pollReport(group *serverGroup, r *uploadRecorder, server string, query url.Values) {
	ctx, cancel := context.WithTimeout(l.lifetime, manualReportLifetime)
	defer cancel()
	if isFullReplica(l.node.options.Role, l.settings.Channels) && isFullReplica(Role(r.peer.Role), r.peer.HeldChannels) {
		query.Set(peerReportParameter, "true")
	}
	for isPolled := true; isPolled; {
		requestTime := time.Now()
		report, err := l.requestReport(ctx, server, query)
		l.mutex.Lock()
		previous := r.replicas
		r.replicas = previous.Exclude(report.Excluded)
		r.replicas.IsSingleCopy = previous.IsSingleCopy || report.IsSingleCopy
		hasNewExclusion := len(r.replicas.Excluded) > len(previous.Excluded)
		r.isPolled = err == nil && report.Epoch == r.epoch && report.IsCovered && r.replicas.Sequence > 0 && group.recorder == r
		isPolled = r.isPolled
		l.followReplicasLocked()
		l.mutex.Unlock()
		if hasNewExclusion {
			l.database.AnnounceReplicaLoss()
		}
		query.Set(knownReportParameter, report.computeDigest())
		notify.Sleep(ctx, time.Until(requestTime.Add(busyRetryDelay)))
	}
}
