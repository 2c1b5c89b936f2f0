// Package devices records the nodes that sync with a server, and combines the reports of many servers.
package devices

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const (
	devicePrefix = "device/"
	// heartbeatPrefix is followed by an epoch. The value is a time since which each device that
	// is stored as connected in that epoch has been in contact. It is deleted when none is.
	heartbeatPrefix = "device-heartbeat/"
	// heartbeatInterval is added to the staleness of the times of a connected device after a crash.
	heartbeatInterval = 10 * time.Second
	// maxIdleSilence is the longest time between two messages of a healthy idle device.
	maxIdleSilence     = replicate.IdleHeartbeatInterval + 5*time.Second
	maxDeviceTextBytes = 256
	// maxCachedDevices exceeds the number of devices in a fleet of 40,000.
	maxCachedDevices = 1 << 16
)

// Device is what a server knows of a node that has synced a database with it.
type Device struct {
	// Name is the credential's name or, for a credential with full access, the node's own.
	Name string `json:"name"`
	Role string `json:"role"`
	// Version is the software version in the latest session, or "" if that is unknown.
	Version      string    `json:"version"`
	Connected    bool      `json:"connected"`
	LastContact  time.Time `json:"last_contact,omitzero"`
	LastCaughtUp time.Time `json:"last_caught_up,omitzero"`
	// LagSeconds is the time since the device was last known to be caught up, or else since its
	// first contact. It is 0 while a session is caught up, and no heartbeat is overdue.
	LagSeconds           int64     `json:"lag_seconds"`
	FirstContact         time.Time `json:"first_contact,omitzero"`
	AcknowledgedSequence uint64    `json:"acknowledged_sequence"`
	DeferredCount        int       `json:"set_aside_count"`
	// PendingEdits counts the documents that the device had offered and the server had not merged, and RefusedCount those of them
	// that the server or its upstream had refused. An interrupted session leaves an estimate.
	PendingEdits int `json:"pending_edits"`
	RefusedCount int `json:"refused_count"`
	// Server names the node with which the device had its last contact. Only a Report has it.
	Server string `json:"server,omitzero"`
	// CredentialName is set if it differs from Name. A Report has it as its Name instead.
	CredentialName string `json:"credential,omitzero"`

	// firstReplicaID is the protocol.Hello.ReplicaID of a tablet's first session with this node.
	firstReplicaID uint64
}

func (d *Device) computeLagSeconds(now time.Time) int64 {
	return int64(max(0, now.Sub(cmp.Or(d.LastCaughtUp, d.FirstContact)).Seconds()))
}

func newReport(database *store.Database, device Device, isCaughtUp bool, reportedAt time.Time) Report {
	device.Name, device.CredentialName, device.LagSeconds, device.firstReplicaID = cmp.Or(device.CredentialName, device.Name), "", 0, 0
	return Report{database.LogicalName(), device, isCaughtUp, reportedAt}
}

// storedDevice is the record of a Device.
type storedDevice struct {
	Device
	// ConnectedEpoch is 0 unless the device was connected. IsCaughtUp then tells whether it was caught up.
	ConnectedEpoch uint64 `json:"connected_epoch,omitzero"`
	IsCaughtUp     bool   `json:"is_caught_up,omitzero"`
	FirstReplicaID uint64 `json:"first_replica_id,omitzero"`
}

func formatHeartbeatKey(epoch uint64) string { return fmt.Sprintf("%s%016x", heartbeatPrefix, epoch) }

// applyHeartbeat returns the device with the times at which a crash ended its connection, if one did.
func (d storedDevice) applyHeartbeat(database *store.Database) Device {
	var heartbeat time.Time
	if d.ConnectedEpoch != 0 {
		_, _ = database.DecodeMetadata(formatHeartbeatKey(d.ConnectedEpoch), &heartbeat) // Without it, the stored times remain.
	}
	if heartbeat.After(d.LastContact) {
		d.LastContact = heartbeat
		if d.IsCaughtUp {
			d.LastCaughtUp = heartbeat
		}
	}
	return d.Device
}

type deviceKey struct {
	database *store.Database
	name     string
}

// Registry holds the devices that are connected or not yet stored.
type Registry struct {
	// OnReports, unless nil, receives in Flush the devices that have changed, and each connected one every ReportInterval.
	OnReports func([]Report)

	requestFlush func()
	logger       *slog.Logger

	mutex   sync.Mutex
	entries map[deviceKey]*deviceConnection
	dirty   map[deviceKey]*deviceConnection
	// heartbeats holds the databases that have a stored heartbeat.
	heartbeats map[*store.Database]time.Time
	// stored saves the next session of a device a read from the store.
	stored *lru.Cache[storedDeviceKey, Device]
}

// storedDeviceKey does not keep a closed database in memory.
type storedDeviceKey struct {
	epoch uint64
	name  string
}

// NewRegistry returns a registry that calls requestFlush, which must not block, when it has records for Flush.
func NewRegistry(requestFlush func(), logger *slog.Logger) *Registry {
	stored, _ := lru.New[storedDeviceKey, Device](maxCachedDevices) // fails only if the size is not positive
	return &Registry{
		requestFlush: requestFlush, logger: logger, stored: stored,
		entries: map[deviceKey]*deviceConnection{}, dirty: map[deviceKey]*deviceConnection{}, heartbeats: map[*store.Database]time.Time{},
	}
}

// deviceConnection is guarded by Registry.mutex.
type deviceConnection struct {
	registry           *Registry
	key                deviceKey
	device             Device
	sessions           []*Session
	isStoredAsCaughtUp bool
	// reportedAt and reportedPendingEdits describe the latest report.
	reportedAt           time.Time
	reportedPendingEdits int
}

// Session is one session of a device. Registry.mutex guards it.
type Session struct {
	*deviceConnection
	startTime time.Time
	progress  replicate.Progress
	// relayedRefusalCount and relayedPendingCount are those of the latest notice.
	relayedRefusalCount, relayedPendingCount int
	// times advance with each message, also without a new progress.
	times confirmedTimes
}

type confirmedTimes interface {
	GetContactTime() time.Time
	GetCompleteTime() time.Time
}

func truncateText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxDeviceTextBytes)], "?"))
}

// Connect records a session until its Disconnect. An empty role keeps the recorded one.
func (r *Registry) Connect(database *store.Database, name, role, version string) *Session {
	key := deviceKey{database, truncateText(name)}
	device, isCached := r.stored.Get(storedDeviceKey{database.CurrentEpoch().ID, key.name})
	if !isCached {
		record := storedDevice{Device: Device{Name: key.name, FirstContact: time.Now()}}
		// An unreadable record is replaced: it is informational and must not block the sync.
		_, _ = database.DecodeMetadata(devicePrefix+key.name, &record)
		device = record.applyHeartbeat(database)
		device.firstReplicaID = record.FirstReplicaID
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := r.entries[key]
	if c == nil {
		c = &deviceConnection{registry: r, key: key, device: device}
		r.entries[key] = c
	}
	session := &Session{deviceConnection: c, startTime: time.Now(), times: replicate.Progress{}}
	c.sessions = append(c.sessions, session)
	c.device.Role = cmp.Or(role, c.device.Role)
	c.device.Version = version
	c.markDirtyLocked()
	return session
}

func (c *deviceConnection) markDirtyLocked() {
	c.registry.dirty[c.key] = c
	c.registry.requestFlush()
}

func (c *deviceConnection) isCaughtUpLocked() bool {
	return slices.ContainsFunc(c.sessions, func(s *Session) bool { return s.progress.CaughtUp })
}

// getDeviceLocked advances the times of a connected device to those that its messages confirm.
func (c *deviceConnection) getDeviceLocked() Device {
	d := &c.device
	d.Connected = len(c.sessions) > 0
	for _, s := range c.sessions {
		now := time.Now() // It limits the times after the clock was set back.
		d.LastContact = selectLatest(now, d.LastContact, s.startTime, s.times.GetContactTime())
		d.LastCaughtUp = selectLatest(now, d.LastCaughtUp, s.times.GetCompleteTime())
		if s.progress.CaughtUp {
			d.LastCaughtUp, d.DeferredCount = selectLatest(now, d.LastCaughtUp, s.startTime), 0
		}
	}
	return *d
}

func (c *deviceConnection) update(change func(*Device)) {
	c.registry.mutex.Lock()
	defer c.registry.mutex.Unlock()
	change(&c.device)
}

// CountSessions returns the number of open sessions of the device.
func (c *deviceConnection) CountSessions() (count int) {
	c.update(func(*Device) { count = len(c.sessions) })
	return count
}

// selectLatest returns the latest of times that is not after limit.
func selectLatest(limit time.Time, times ...time.Time) (latest time.Time) {
	for _, candidate := range times {
		if candidate.After(latest) && !candidate.After(limit) {
			latest = candidate
		}
	}
	return latest
}

// RecordAcknowledgement records how far the device has stored the feed, unless sequence is 0.
func (s *Session) RecordAcknowledgement(sequence uint64) {
	s.update(func(device *Device) { device.AcknowledgedSequence = cmp.Or(sequence, device.AcknowledgedSequence) })
}

// RecordProgress records whether the session is caught up, and its refusals.
func (s *Session) RecordProgress(progress replicate.Progress) {
	s.update(func(device *Device) {
		s.getDeviceLocked()
		s.progress, s.times = progress, &s.progress
		s.getDeviceLocked()
		_, pullCount := progress.Pull.ListRefusals()
		_, pushCount := progress.Push.ListRefusals()
		device.DeferredCount = pullCount + pushCount
		s.countPendingEditsLocked()
	})
}

// SetCredentialName names the credential of a device that is recorded under another name.
func (s *Session) SetCredentialName(name string) {
	s.update(func(device *Device) { device.CredentialName = name })
}

// RecordReplicaID returns the first replicaID that it was given for the device.
func (s *Session) RecordReplicaID(replicaID uint64) (firstReplicaID uint64) {
	s.update(func(device *Device) {
		if device.firstReplicaID == 0 {
			device.firstReplicaID = replicaID
			s.markDirtyLocked()
		}
		firstReplicaID = device.firstReplicaID
	})
	return firstReplicaID
}

// RecordNotice records the device's documents that this server's own upstream has not accepted.
func (s *Session) RecordNotice(notice *protocol.Notice) {
	s.update(func(*Device) {
		s.relayedRefusalCount, s.relayedPendingCount = countRefusals(notice.Refused)+int(notice.UnlistedRefusalCount), len(notice.Refused)+int(notice.UnlistedRefusalCount+notice.UnlistedPendingCount)
		s.countPendingEditsLocked()
	})
}

func countRefusals[D protocol.Deferral | replicate.Deferral](entries []D) (refusalCount int) {
	for _, entry := range entries {
		if deferral := replicate.Deferral(entry); !deferral.IsPending() && !deferral.IsUndecided() {
			refusalCount++
		}
	}
	return refusalCount
}

// countPendingEditsLocked keeps the earlier counts until the device has offered its changes.
func (s *Session) countPendingEditsLocked() {
	if upload := &s.progress.Pull; upload.Settled || upload.Total > 0 {
		listed, deferredCount := upload.ListRefusals()
		s.device.RefusedCount = countRefusals(listed) + deferredCount - len(listed) + s.relayedRefusalCount
		s.device.PendingEdits = int(max(0, upload.Total-upload.Done)) + deferredCount + s.relayedPendingCount
	}
}

// Disconnect ends the session.
func (s *Session) Disconnect() {
	s.update(func(device *Device) {
		// A pending upload ends with its session, and may reach this node through another server.
		listed, _ := s.progress.Pull.ListRefusals()
		for _, entry := range listed {
			if entry.IsPending() && len(s.sessions) == 1 {
				device.DeferredCount = max(0, device.DeferredCount-1)
			}
		}
		s.getDeviceLocked()
		s.sessions = slices.DeleteFunc(s.sessions, func(other *Session) bool { return other == s })
		s.markDirtyLocked()
	})
}

// collectHeartbeatsLocked returns the changes of the heartbeats, and marks the records that must accompany them.
func (r *Registry) collectHeartbeatsLocked() map[*store.Database][]store.MetadataEntry {
	connected := make(map[*store.Database]time.Time)
	for key, c := range r.entries {
		if device := c.getDeviceLocked(); device.Connected {
			confirmed := device.LastContact
			if c.isCaughtUpLocked() {
				confirmed = device.LastCaughtUp
			}
			if earliest, isFound := connected[key.database]; !isFound || confirmed.Before(earliest) {
				connected[key.database] = confirmed
			}
		}
		if c.isStoredAsCaughtUp != c.isCaughtUpLocked() || c.reportedPendingEdits != c.device.PendingEdits {
			r.dirty[key] = c
		}
	}
	entries := make(map[*store.Database][]store.MetadataEntry)
	for database := range r.heartbeats {
		entries[database] = []store.MetadataEntry{{Key: formatHeartbeatKey(database.CurrentEpoch().ID)}}
	}
	for database, earliest := range connected {
		entries[database] = []store.MetadataEntry{store.EncodeMetadata(formatHeartbeatKey(database.CurrentEpoch().ID), earliest)}
	}
	r.heartbeats = connected
	return entries
}

// collectReportsLocked returns a report for each of changed, and for each other device whose report is due.
func (r *Registry) collectReportsLocked(changed []*deviceConnection) (reports []Report) {
	now := time.Now()
	for _, c := range changed {
		c.reportedAt = time.Time{}
	}
	for _, c := range r.entries {
		if now.Sub(c.reportedAt) >= ReportInterval {
			c.reportedAt, c.reportedPendingEdits = now, c.device.PendingEdits
			reports = append(reports, c.buildReportLocked(now))
		}
	}
	// The order of a map must not reach the network, or a simulation would not be reproducible.
	slices.SortFunc(reports, func(a, b Report) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Database, b.Database))
	})
	return reports
}

func (c *deviceConnection) buildReportLocked(now time.Time) Report {
	device := c.getDeviceLocked()
	return newReport(c.key.database, device, c.isCaughtUpLocked() && now.Sub(device.LastContact) <= maxIdleSilence, now)
}

// StartHeartbeatTimer follows a Flush. Its result delivers when the next is due, and is nil if no device was connected.
func (r *Registry) StartHeartbeatTimer() <-chan time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.heartbeats) == 0 {
		return nil
	}
	return time.After(heartbeatInterval)
}

// Flush stores the records that have changed, and the heartbeats.
func (r *Registry) Flush() {
	r.mutex.Lock()
	entries := r.collectHeartbeatsLocked()
	flushed := slices.Collect(maps.Values(r.dirty))
	clear(r.dirty)
	devices := make([]storedDevice, len(flushed))
	for i, c := range flushed {
		c.isStoredAsCaughtUp = c.isCaughtUpLocked()
		devices[i] = storedDevice{Device: c.getDeviceLocked(), IsCaughtUp: c.isStoredAsCaughtUp, FirstReplicaID: c.device.firstReplicaID}
		if len(c.sessions) > 0 {
			devices[i].ConnectedEpoch = c.key.database.CurrentEpoch().ID
		}
	}
	reports := r.collectReportsLocked(flushed)
	r.mutex.Unlock()
	if r.OnReports != nil {
		r.OnReports(reports)
	}

	for i, c := range flushed {
		devices[i].Connected = false
		r.stored.Add(storedDeviceKey{c.key.database.CurrentEpoch().ID, c.key.name}, devices[i].Device)
		entries[c.key.database] = append(entries[c.key.database], store.EncodeMetadata(devicePrefix+c.key.name, devices[i]))
	}
	isUnstored := make(map[*store.Database]bool)
	for database, batch := range entries {
		if err := database.PutMetadata(batch...); err != nil {
			r.logger.Debug("cannot store device records", "database", database.Name(), "error", err)
			isUnstored[database] = !notify.IsClosed(database.Closed())
		}
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, c := range flushed {
		if isUnstored[c.key.database] {
			r.dirty[c.key] = c // A later heartbeat must not apply to the earlier record.
		} else if len(c.sessions) == 0 && r.dirty[c.key] == nil {
			delete(r.entries, c.key)
		}
	}
}

// ListReports returns the devices of database that are connected or not yet stored and, with includesStored, all others.
func (r *Registry) ListReports(database *store.Database, includesStored bool) (reports []Report, err error) {
	err = r.visitDevices(database, includesStored, func(_ string, report Report) { reports = append(reports, report) })
	return reports, err
}

// visitDevices passes the name under which each device is recorded. It holds mutex during some calls of visit.
func (r *Registry) visitDevices(database *store.Database, includesStored bool, visit func(name string, report Report)) error {
	now, isVisited := time.Now(), make(map[string]bool)
	r.mutex.Lock()
	for key, c := range r.entries {
		if key.database == database {
			isVisited[key.name] = true
			visit(key.name, c.buildReportLocked(now))
		}
	}
	r.mutex.Unlock()
	if !includesStored {
		return nil
	}
	return database.ScanMetadata(devicePrefix, func(key string, value []byte) error {
		var stored storedDevice
		if !isVisited[strings.TrimPrefix(key, devicePrefix)] && json.Unmarshal(value, &stored) == nil {
			device := stored.applyHeartbeat(database)
			// The restart has ended the connection, so this report must replace one that the earlier process sent.
			reportedAt := device.LastContact
			if stored.ConnectedEpoch != 0 {
				reportedAt = now
			}
			visit(device.Name, newReport(database, device, false, reportedAt))
		}
		return nil
	})
}

// List returns every node that has synced database with this one, least recently seen first.
func (r *Registry) List(database *store.Database) (devices []Device, err error) {
	err = r.visitDevices(database, true, func(name string, report Report) {
		report.Name = name
		devices = append(devices, report.getDevice(time.Now()))
	})
	slices.SortFunc(devices, func(a, b Device) int {
		return cmp.Or(a.LastContact.Compare(b.LastContact), strings.Compare(a.Name, b.Name))
	})
	return devices, err
}
