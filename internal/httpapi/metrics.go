package httpapi

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/node/devices"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

// Metrics holds the histograms of one server. It exists before the node does, so that its methods
// can be the node's observers.
type Metrics struct {
	fsyncSeconds      prometheus.Histogram
	catchUpSeconds    prometheus.Histogram
	requestSeconds    *prometheus.HistogramVec
	certificateExpiry *prometheus.GaugeVec
	observers         sync.Map // requestLabels -> prometheus.Observer
}

// requestLabels has a bounded set of values: no label comes from a request's text.
type requestLabels struct {
	route  *Route
	status int
}

// NewMetrics returns empty histograms.
func NewMetrics() *Metrics {
	return &Metrics{
		fsyncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "coppice_fsync_duration_seconds", Help: "Duration of one group commit.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 16),
		}),
		catchUpSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "coppice_catch_up_duration_seconds", Help: "Time from the start of an incoming session until both directions are durable.",
			Buckets: prometheus.ExponentialBuckets(0.00390625, 2, 17),
		}),
		requestSeconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "coppice_http_request_duration_seconds", Help: "Duration of HTTP requests, long feeds included.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 4, 10),
		}, []string{"method", "route", "status"}),
		certificateExpiry: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: "coppice_certificate_expiry_timestamp_seconds", Help: "Unix time at which the server's certificate, or the first of its trusted authorities, expires.",
		}, []string{"certificate"}),
	}
}

// SetCertificateExpiry exports when the loaded certificate of the given kind expires.
func (m *Metrics) SetCertificateExpiry(kind string, expiry time.Time) {
	m.certificateExpiry.WithLabelValues(kind).Set(float64(expiry.Unix()))
}

// ObserveFsync is a store.Options.ObserveFsync.
func (m *Metrics) ObserveFsync(duration time.Duration) { m.fsyncSeconds.Observe(duration.Seconds()) }

// ObserveSession is a node.Options.ObserveSession.
func (m *Metrics) ObserveSession(result replicate.Result) {
	m.catchUpSeconds.Observe(result.Seconds)
}

func (m *Metrics) observeRequest(route *Route, status int, duration time.Duration) {
	labels := requestLabels{route, status}
	observer, found := m.observers.Load(labels)
	if !found {
		if route == nil {
			route = &Route{Method: "other", Pattern: "unmatched"}
		}
		observer = m.requestSeconds.WithLabelValues(route.Method, route.Pattern, strconv.Itoa(status))
		m.observers.Store(labels, observer)
	}
	observer.(prometheus.Observer).Observe(duration.Seconds())
}

func (m *Metrics) newHandler(n *node.Node) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(m.fsyncSeconds, m.catchUpSeconds, m.requestSeconds, m.certificateExpiry, nodeCollector{n},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// nodeCollector reads the node's counters at each scrape. It is an unchecked collector.
type nodeCollector struct{ node *node.Node }

func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

// metricSink emits samples that share their constant labels.
type metricSink struct {
	output chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s metricSink) addGauge(name, help string, value float64) {
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc("coppice_"+name, help, nil, s.labels), prometheus.GaugeValue, value)
}

func (s metricSink) addCounter(name, help string, value float64) {
	s.output <- prometheus.MustNewConstMetric(prometheus.NewDesc("coppice_"+name+"_total", help, nil, s.labels), prometheus.CounterValue, value)
}

func (s metricSink) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.addGauge(name, help, value)
}

func (c nodeCollector) Collect(output chan<- prometheus.Metric) {
	sink, storage, sessions := metricSink{output: output}, c.node.Store().Statistics(), c.node.Statistics()
	sink.addFlag("ready", "1 if the node serves clients.", c.node.CheckReady("") == nil)
	if status := c.node.AuthStatus(); status != nil {
		sink.addGauge("auth_lag_seconds", "Time since the node last held every revocation of its source.", status.LagSeconds)
		sink.addFlag("auth_refusing", "1 while credentials are refused because revocations may be missing.", status.Refusal != "")
	}
	sink.addFlag("disk_full", "1 while writes are refused for lack of space.", storage.DiskFull)
	sink.addFlag("storage_failed", "1 while an I/O error prevents writes.", storage.Failure != nil)
	sink.addGauge("disk_bytes", "Size of the storage engine's files, the attachments and the ballast.", float64(storage.DiskBytes))
	sink.addGauge("compaction_debt_bytes", "Bytes that the storage engine has yet to compact.", float64(storage.CompactionDebtBytes))
	sink.addCounter("compactions", "Compactions by the storage engine.", float64(storage.CompactionCount))
	sink.addCounter("compacted_bytes", "Bytes written by compactions.", float64(storage.CompactedBytes))
	sink.addCounter("write_stalls", "Times that writes waited for compaction.", float64(storage.WriteStallCount))
	sink.addCounter("commits", "Committed batches.", float64(storage.CommitCount))
	sink.addCounter("cache_hits", "Block cache hits.", float64(storage.CacheHits))
	sink.addCounter("cache_misses", "Block cache misses.", float64(storage.CacheMisses))
	damage := c.node.Store().Damage()
	sink.addFlag("storage_damaged", "1 from the detection of damaged data until it is acknowledged.", damage != nil)
	sink.addFlag("storage_data_lost", "1 if the node could not repair that damage from its own data.", damage != nil && damage.MayHaveLostData)
	sink.addCounter("corruptions", "Corrupt records and files found.", float64(storage.CorruptionCount))
	sink.addCounter("alarms", "Violated invariants that the store repaired.", float64(storage.AlarmCount))
	sink.addGauge("sync_sessions", "Open incoming sync sessions.", float64(sessions.ActiveSessions))
	sink.addGauge("sync_queue_depth", "Sync work waiting for a worker.", float64(sessions.QueueDepth))
	sink.addCounter("sync_completed_sessions", "Incoming sync sessions that have ended.", float64(sessions.Sessions))
	sink.addCounter("sync_failures", "Incoming and outgoing sessions that failed.", float64(sessions.FailedSessions))
	sink.addCounter("sync_rollbacks", "Rolled-back databases detected.", float64(sessions.Rollbacks))
	sink.addCounter("sync_sent_documents", "Documents sent by incoming sessions.", float64(sessions.DocumentsSent))
	sink.addCounter("sync_received_documents", "Documents received by incoming sessions.", float64(sessions.DocumentsReceived))
	sink.addCounter("sync_sent_bytes", "Bytes sent by incoming sessions.", float64(sessions.BytesSent))
	sink.addCounter("sync_received_bytes", "Bytes received by incoming sessions.", float64(sessions.BytesReceived))
	for _, name := range c.node.Store().DatabaseNames() {
		if !store.IsSystemDatabase(name) {
			c.collectDatabase(metricSink{output, prometheus.Labels{"database": name}}, name)
		}
	}
}

func (c nodeCollector) collectDatabase(sink metricSink, name string) {
	database, err := c.node.Store().Database(name)
	if err != nil {
		return // deleted during the scrape
	}
	info := database.Info()
	sink.addGauge("documents", "Live documents.", float64(info.DocumentCount))
	sink.addGauge("deleted_documents", "Deleted documents.", float64(info.DeletedCount))
	sink.addGauge("conflicts", "Documents with more than one live leaf.", float64(info.ConflictCount))
	sink.addGauge("pending_records", "Pushes that are not merged: on a hub the quarantine, elsewhere those that no hub has accepted.", float64(database.CountPendingRecords()))
	sink.addCounter("changes", "Changes written to the feed.", float64(info.UpdateSequence))
	sink.addFlag("compaction_running", "1 while the database is being compacted.", info.CompactRunning)
	if status, err := c.node.SyncStatus(name); err == nil {
		sink.addFlag("link_connected", "1 if the link has a session.", status.Connected)
		sink.addGauge("link_pending_edits", "Documents whose state no upstream or peer is known to hold.", float64(status.PendingEdits))
		sink.addGauge("link_set_aside_documents", "Documents that either side of the link has set aside.", float64(status.DeferredCount+status.RefusedCount))
		sink.addGauge("link_lag_seconds", "Time since the upstream, or the peer that is furthest behind, was caught up.", status.Lag.Seconds())
	}
	// The replicas of a sharded database share one list.
	if stored := c.node.ListStoredNames(database.LogicalName()); len(stored) > 0 && stored[0] != name {
		return
	}
	if page, err := c.node.ListDevices(context.Background(), name, devices.Query{}); err == nil {
		sink.addGauge("devices", "Nodes that have synced: on a hub with any server, elsewhere with this one.", float64(page.Total-page.Counts[devices.StateNever]))
		if c.node.Role() == node.RoleHub { // A depot cannot tell that a device now syncs elsewhere.
			sink.addGauge("devices_never_synced", "Enrolled devices that no server has reported.", float64(page.Counts[devices.StateNever]))
			sink.addGauge("devices_stale", "Devices not seen for three weeks, except moved and revoked ones.", float64(page.Counts[devices.StateStale]))
			sink.addGauge("devices_with_pending_edits", "Devices whose last report had pending or refused edits.", float64(page.PendingDeviceCount))
		}
		sink.addGauge("device_max_lag_seconds", "Longest time since a device was caught up, except moved and revoked ones.", float64(page.MaxLagSeconds))
	}
}
