// Package devices records the nodes that sync with a server.
package devices

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/portmere/coppice/internal/replicate"
	"github.com/portmere/coppice/internal/store"
)

const (
	devicePrefix = "device/"
	// The record of a connected device is rewritten at this interval, which bounds how stale
	// its last contact is after a crash.
	deviceRefreshInterval = time.Hour
	maxDeviceTextBytes    = 256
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
		entries: map[deviceKey]*deviceConnection{}, dirty: map[deviceKey]*deviceConnection{},
	}
}

// deviceConnection is guarded by Registry.mutex.
type deviceConnection struct {
	registry     *Registry
	key          deviceKey
	device       Device
	sessionCount int
	// caughtUpCount is the number of sessions that are caught up.
	caughtUpCount int
	refresh       *time.Timer
}

// Session is one session of a device. Registry.mutex guards it.
type Session struct {
	*deviceConnection
	isCaughtUp bool
}

func truncateText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxDeviceTextBytes)], "?"))
}

// Connect records a session until its Disconnect. An empty role keeps the recorded one.
func (r *Registry) Connect(database *store.Database, name, role, version string) *Session {
	key := deviceKey{database, truncateText(name)}
	device, isCached := r.stored.Get(storedDeviceKey{database.CurrentEpoch().ID, key.name})
	if !isCached {
		device = Device{Name: key.name, FirstContact: time.Now()}
		// An unreadable record is replaced: it is informational and must not block the sync.
		_, _ = database.DecodeMetadata(devicePrefix+key.name, &device)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := r.entries[key]
	if c == nil {
		c = &deviceConnection{registry: r, key: key, device: device}
		r.entries[key] = c
	}
	c.sessionCount++
	if c.sessionCount == 1 {
		c.refresh = time.AfterFunc(deviceRefreshInterval, func() {
			c.update(func(*Device) {
				if c.sessionCount > 0 {
					c.refresh.Reset(deviceRefreshInterval)
					c.markDirtyLocked()
				}
			})
		})
	}
	c.device.Role = cmp.Or(role, c.device.Role)
	c.device.Version = version
	c.markDirtyLocked()
	return &Session{deviceConnection: c}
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

func (s *Session) setCaughtUpLocked(isCaughtUp bool) {
	s.getDeviceLocked()
	if s.isCaughtUp {
		s.caughtUpCount--
	}
	s.isCaughtUp = isCaughtUp
	if isCaughtUp {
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
		s.setCaughtUpLocked(progress.CaughtUp)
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
	s.update(func(*Device) {
		s.setCaughtUpLocked(false)
		s.sessionCount--
		if s.sessionCount == 0 {
			s.refresh.Stop()
		}
		s.markDirtyLocked()
	})
}

// Flush stores the records that have changed.
func (r *Registry) Flush() {
	r.mutex.Lock()
	flushed := slices.Collect(maps.Values(r.dirty))
	clear(r.dirty)
	devices := make([]Device, len(flushed))
	for i, c := range flushed {
		devices[i] = c.getDeviceLocked()
	}
	r.mutex.Unlock()

	entries := make(map[*store.Database][]store.MetadataEntry)
	for i, c := range flushed {
		devices[i].Connected = false
		r.stored.Add(storedDeviceKey{c.key.database.CurrentEpoch().ID, c.key.name}, devices[i])
		entries[c.key.database] = append(entries[c.key.database], store.EncodeMetadata(devicePrefix+c.key.name, devices[i]))
	}
	for database, batch := range entries {
		if err := database.PutMetadata(batch...); err != nil {
			r.logger.Debug("cannot store device records", "database", database.Name(), "error", err)
		}
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, c := range flushed {
		if c.sessionCount == 0 && r.dirty[c.key] == nil {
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
		var device Device
		if _, found := byName[strings.TrimPrefix(key, devicePrefix)]; !found && json.Unmarshal(value, &device) == nil {
			byName[device.Name] = device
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
