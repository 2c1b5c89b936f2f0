// Package devices records the nodes that sync with a server.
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
	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const (
	devicePrefix = "device/"
	// heartbeatPrefix is followed by an epoch. The value is the last time at which the devices that
	// are stored as connected in that epoch still were. It is deleted when none is.
	heartbeatPrefix = "device-heartbeat/"
	// heartbeatInterval bounds how stale the times of a connected device are after a crash.
	heartbeatInterval  = 10 * time.Second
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
	LastContact  time.Time `json:"last_contact"`
	LastCaughtUp time.Time `json:"last_caught_up,omitzero"`
	// LagSeconds is the time since the device was last known to be caught up, or else since its
	// first contact.
	LagSeconds           int64     `json:"lag_seconds"`
	FirstContact         time.Time `json:"first_contact"`
	AcknowledgedSequence uint64    `json:"acknowledged_sequence"`
	DeferredCount        int       `json:"set_aside_count"`
}

// storedDevice is the record of a Device.
type storedDevice struct {
	Device
	// ConnectedEpoch is 0 unless the device was connected. IsCaughtUp then tells whether it was caught up.
	ConnectedEpoch uint64 `json:"connected_epoch,omitzero"`
	IsCaughtUp     bool   `json:"is_caught_up,omitzero"`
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
	requestFlush func()
	logger       *slog.Logger

	mutex   sync.Mutex
	entries map[deviceKey]*deviceConnection
	dirty   map[deviceKey]*deviceConnection
	// heartbeats holds the databases that have a stored heartbeat.
	heartbeats map[*store.Database]bool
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
		entries: map[deviceKey]*deviceConnection{}, dirty: map[deviceKey]*deviceConnection{}, heartbeats: map[*store.Database]bool{},
	}
}

// deviceConnection is guarded by Registry.mutex.
type deviceConnection struct {
	registry     *Registry
	key          deviceKey
	device       Device
	sessionCount int
	// caughtUpCount is the number of sessions that are caught up.
	caughtUpCount      int
	isStoredAsCaughtUp bool
	// The times of a connected device advance although it may be silent. These two replace them when its last session ends.
	confirmedContact, confirmedCaughtUp time.Time
}

// Session is one session of a device. Registry.mutex guards it.
type Session struct {
	*deviceConnection
	startTime time.Time
	progress  replicate.Progress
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
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := r.entries[key]
	if c == nil {
		c = &deviceConnection{registry: r, key: key, device: device, confirmedCaughtUp: device.LastCaughtUp}
		r.entries[key] = c
	}
	c.sessionCount++
	c.device.Role = cmp.Or(role, c.device.Role)
	c.device.Version = version
	c.markDirtyLocked()
	return &Session{deviceConnection: c, startTime: time.Now()}
}

func (c *deviceConnection) markDirtyLocked() {
	c.registry.dirty[c.key] = c
	c.registry.requestFlush()
}

// getDeviceLocked brings the times of a connected device up to now.
func (c *deviceConnection) getDeviceLocked() Device {
	c.device.Connected = c.sessionCount > 0
	if c.device.Connected {
		c.device.LastContact = time.Now()
		if c.caughtUpCount > 0 {
			c.device.LastCaughtUp, c.device.DeferredCount = c.device.LastContact, 0
		}
	}
	return c.device
}

func (c *deviceConnection) update(change func(*Device)) {
	c.registry.mutex.Lock()
	defer c.registry.mutex.Unlock()
	change(&c.device)
}

// CountSessions returns the number of open sessions of the device.
func (c *deviceConnection) CountSessions() (count int) {
	c.update(func(*Device) { count = c.sessionCount })
	return count
}

func selectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// replaceProgressLocked first confirms the times of the previous progress, which advance with each message.
func (s *Session) replaceProgressLocked(progress replicate.Progress) {
	s.getDeviceLocked()
	if now := time.Now(); s.confirmedContact.After(now) || s.confirmedCaughtUp.After(now) { // The clock was set back.
		s.confirmedContact, s.confirmedCaughtUp = time.Time{}, time.Time{}
	}
	s.confirmedContact = selectLatest(s.confirmedContact, s.startTime, s.progress.GetContactTime())
	s.confirmedCaughtUp = selectLatest(s.confirmedCaughtUp, s.progress.GetCompleteTime())
	if s.progress.CaughtUp {
		s.confirmedCaughtUp = selectLatest(s.confirmedCaughtUp, s.startTime)
		s.caughtUpCount--
	}
	s.progress = progress
	if progress.CaughtUp {
		s.caughtUpCount++
	}
}

// RecordAcknowledgement records how far the device has stored the feed, unless sequence is 0.
func (s *Session) RecordAcknowledgement(sequence uint64) {
	s.update(func(device *Device) { device.AcknowledgedSequence = cmp.Or(sequence, device.AcknowledgedSequence) })
}

// RecordProgress records whether the session is caught up, and its refusals.
func (s *Session) RecordProgress(progress replicate.Progress) {
	s.update(func(device *Device) {
		s.replaceProgressLocked(progress)
		if completeTime := progress.GetCompleteTime(); completeTime.After(device.LastCaughtUp) {
			device.LastCaughtUp = completeTime
		}
		_, pullCount := progress.Pull.ListRefusals()
		_, pushCount := progress.Push.ListRefusals()
		device.DeferredCount = pullCount + pushCount
	})
}

// Disconnect ends the session.
func (s *Session) Disconnect() {
	s.update(func(device *Device) {
		// A pending upload ends with its session, and may reach this node through another server.
		listed, _ := s.progress.Pull.ListRefusals()
		for _, entry := range listed {
			if entry.IsPending() && s.sessionCount == 1 {
				device.DeferredCount = max(0, device.DeferredCount-1)
			}
		}
		s.replaceProgressLocked(replicate.Progress{})
		if s.sessionCount--; s.sessionCount == 0 {
			device.LastContact, device.LastCaughtUp = s.confirmedContact, s.confirmedCaughtUp
		}
		s.markDirtyLocked()
	})
}

// collectHeartbeatsLocked returns the changes of the heartbeats, and marks the records that must accompany them.
func (r *Registry) collectHeartbeatsLocked() map[*store.Database][]store.MetadataEntry {
	connected := make(map[*store.Database]bool)
	for key, c := range r.entries {
		if c.sessionCount > 0 {
			connected[key.database] = true
		}
		if c.isStoredAsCaughtUp != (c.caughtUpCount > 0) {
			r.dirty[key] = c
		}
	}
	entries := make(map[*store.Database][]store.MetadataEntry)
	for database := range r.heartbeats {
		entries[database] = []store.MetadataEntry{{Key: formatHeartbeatKey(database.CurrentEpoch().ID)}}
	}
	for database := range connected {
		entries[database] = []store.MetadataEntry{store.EncodeMetadata(formatHeartbeatKey(database.CurrentEpoch().ID), time.Now())}
	}
	r.heartbeats = connected
	return entries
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
		c.isStoredAsCaughtUp = c.caughtUpCount > 0
		devices[i] = storedDevice{Device: c.getDeviceLocked(), IsCaughtUp: c.isStoredAsCaughtUp}
		if c.sessionCount > 0 {
			devices[i].ConnectedEpoch = c.key.database.CurrentEpoch().ID
		}
	}
	r.mutex.Unlock()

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
		} else if c.sessionCount == 0 && r.dirty[c.key] == nil {
			delete(r.entries, c.key)
		}
	}
}

// List returns every node that has synced database with this one, least recently seen first.
func (r *Registry) List(database *store.Database) ([]Device, error) {
	byName := make(map[string]Device)
	r.mutex.Lock()
	for key, c := range r.entries {
		if key.database == database {
			byName[key.name] = c.getDeviceLocked()
		}
	}
	r.mutex.Unlock()
	err := database.ScanMetadata(devicePrefix, func(key string, value []byte) error {
		var device storedDevice
		if _, found := byName[strings.TrimPrefix(key, devicePrefix)]; !found && json.Unmarshal(value, &device) == nil {
			byName[device.Name] = device.applyHeartbeat(database)
		}
		return nil
	})
	devices := slices.SortedFunc(maps.Values(byName), func(a, b Device) int {
		return cmp.Or(a.LastContact.Compare(b.LastContact), strings.Compare(a.Name, b.Name))
	})
	for i, device := range devices {
		devices[i].LagSeconds = int64(max(0, time.Since(cmp.Or(device.LastCaughtUp, device.FirstContact)).Seconds()))
	}
	return devices, err
}
