package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/store"
)

// A depot sends the reports of its devices, and those that it has received, to one of the servers from which it gets
// revocations. A hub stores them, and sends them to each of its own. A server that has restarted gets all of them again.

const (
	// DeviceReportsPath is the endpoint that answers a DeviceReports with a DeviceReportsReply.
	DeviceReportsPath = "/_device_reports"
	// deviceReportPrefix, with a database's and a device's name, is the key of a devices.Report in a hub's authDatabase.
	deviceReportPrefix = "device-report/"
	// reportDelay batches reports. reportProbeInterval bounds the delay until a server's restart is noticed.
	reportDelay, reportProbeInterval = 3 * time.Second, time.Minute
	// relayedPageLength is about 60 KB, which passes a slow link within renewalTimeout.
	relayedPageLength, storedPageLength = 200, 4096
)

// DeviceReports is one page of a server's reports.
type DeviceReports struct {
	Reports []devices.Report `json:"reports"`
}

// DeviceReportsReply identifies the run of the server that has accepted the reports.
type DeviceReportsReply struct {
	InstanceID string `json:"instance"`
}

// reportRelay holds the reports of a hub or depot. Only runDeviceReports uses cursors and storedSequence.
type reportRelay struct {
	table devices.Table
	// loaded is closed once table has the stored reports.
	changes, loaded chan struct{}
	cursors         map[string]reportCursor // by server URL
	storedSequence  uint64
}

type reportCursor struct {
	instanceID string
	sequence   uint64
}

// AcceptDeviceReports merges the reports of a server. The hubs of a sharded fleet all reach each other, and so do not repeat each other's.
func (n *Node) AcceptDeviceReports(reports []devices.Report, isFromHub bool) DeviceReportsReply {
	if n.options.Role != RoleTablet && n.reports.table.Merge(reports, !isFromHub || n.shards == nil) {
		notify.Send(n.reports.changes)
	}
	return DeviceReportsReply{n.instanceID}
}

// addOwnReports completes reports of this node's devices, and merges them.
func (n *Node) addOwnReports(reports []devices.Report) {
	n.AcceptDeviceReports(n.nameServer(reports), false)
}

func (n *Node) nameServer(reports []devices.Report) []devices.Report {
	for index := range reports {
		reports[index].Server = n.options.Name
	}
	return slices.DeleteFunc(reports, func(report devices.Report) bool { return store.IsSystemDatabase(report.Database) })
}

// RecordFeedRequest notes the contact of a credential that syncs by CouchDB's protocol, and so has no session.
func (n *Node) RecordFeedRequest(database *store.Database, principal *auth.Principal) {
	now, name := time.Now(), database.LogicalName()
	if latest := n.reports.table.FindReport(name, principal.Name); principal.Role == auth.RoleTablet && (latest == nil || now.Sub(latest.LastContact) > devices.ReportInterval) {
		device := devices.Device{Name: principal.Name, Role: string(principal.Role), FirstContact: now, LastContact: now, LastCaughtUp: now}
		n.addOwnReports([]devices.Report{{Database: name, Device: device, ReportedAt: now}})
	}
}

// runDeviceReports starts with the node's authenticator.
func (n *Node) runDeviceReports() {
	lifetime := n.supervisor.Lifetime()
	if err := n.loadDeviceReports(lifetime); err != nil && lifetime.Err() == nil {
		n.logger.Warn("cannot read the stored device reports", "error", err)
	}
	close(n.reports.loaded)
	if n.options.Role == RoleHub {
		defer n.storeDeviceReports()
	}
	for notify.Sleep(lifetime, reportDelay) {
		if n.options.Role == RoleHub {
			n.storeDeviceReports()
			_ = n.authenticator.Load().VisitAllHolders(lifetime, "", nil) // A listing repeats it, and reports the error.
		}
		n.relayDeviceReports(lifetime)
		select {
		case <-n.reports.changes:
		case <-time.After(reportProbeInterval):
		case <-lifetime.Done():
		}
	}
}

func (n *Node) loadDeviceReports(ctx context.Context) error {
	records, err := n.store.Database(authDatabase)
	if err != nil {
		return err
	}
	hasNewReports := n.reports.table.GetSequence() > 0
	err = records.ScanMetadata(deviceReportPrefix, func(_ string, value []byte) error {
		if report := make([]devices.Report, 1); json.Unmarshal(value, &report[0]) == nil && n.reports.table.Merge(report, true) && !hasNewReports {
			// storedSequence passes only an unbroken run of stored reports.
			if hasNewReports = n.reports.table.GetSequence() != n.reports.storedSequence+1; !hasNewReports {
				n.reports.storedSequence++
			}
		}
		return ctx.Err()
	})
	for _, name := range n.store.DatabaseNames() {
		if database, openError := n.store.Database(name); openError == nil && ctx.Err() == nil && !store.IsSystemDatabase(name) {
			reports, listError := n.devices.ListReports(database, true)
			n.addOwnReports(reports)
			err = errors.Join(err, listError)
		}
	}
	return err
}

// storeDeviceReports leaves a failed write to its next call.
func (n *Node) storeDeviceReports() {
	records, err := n.store.Database(authDatabase)
	for err == nil {
		reports, next := n.reports.table.ListChanges(n.reports.storedSequence, storedPageLength, false)
		if len(reports) == 0 {
			return
		}
		entries := make([]store.MetadataEntry, len(reports))
		for index, report := range reports {
			entries[index] = store.EncodeMetadata(deviceReportPrefix+report.Database+" "+report.Name, report)
		}
		if err = records.PutMetadata(entries...); err == nil {
			n.reports.storedSequence = next
		}
	}
}

func (n *Node) relayDeviceReports(ctx context.Context) {
	l := n.getLink(authDatabase)
	if l == nil || l.isManual() || n.reports.table.GetSequence() == 0 {
		return
	}
	for _, serverURL := range l.listConnectedServerURLs() {
		err := n.supervisor.RunOnline(ctx, func(ctx context.Context) error { return l.sendDeviceReports(ctx, serverURL) })
		if err != nil {
			n.logger.Debug("cannot send device reports", "error", err)
		} else if n.options.Role != RoleHub {
			return
		}
	}
}

// listConnectedServerURLs returns, in their configured order, the servers with which the link has a session.
func (l *link) listConnectedServerURLs() (serverURLs []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, group := range l.groups {
		for _, serverURL := range group.urls {
			if group.connected && group.server == remote.RedactURL(serverURL) {
				serverURLs = append(serverURLs, serverURL)
			}
		}
	}
	return serverURLs
}

// sendDeviceReports sends at least one request, so that it notices a restart.
func (l *link) sendDeviceReports(ctx context.Context, serverURL string) error {
	relay := l.node.reports
	for {
		cursor := relay.cursors[serverURL]
		reports, next := relay.table.ListChanges(cursor.sequence, relayedPageLength, true)
		body, err := json.Marshal(DeviceReports{reports})
		if err != nil {
			return err
		}
		var reply DeviceReportsReply
		attempt, cancel := context.WithTimeout(l.bindAuthority(ctx), renewalTimeout)
		err = auth.CallServer(attempt, l.node.httpClient.Client, http.MethodPost, serverURL, DeviceReportsPath, buildTokenHeader(l.getToken()), body, &reply, auth.MaxExchangeBytes)
		if cancel(); err != nil {
			return err
		}
		if cursor.sequence > 0 && cursor.instanceID != reply.InstanceID {
			delete(relay.cursors, serverURL)
		} else if relay.cursors[serverURL] = (reportCursor{reply.InstanceID, next}); len(reports) < relayedPageLength {
			return nil
		}
	}
}
