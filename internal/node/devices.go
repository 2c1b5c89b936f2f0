package node

import (
	"cmp"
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
	SetAsideCount        int       `json:"set_aside_count"`
}

type deviceKey struct {
	database *store.Database
	name     string
}

// deviceRegistry holds the devices that are connected or not yet stored.
type deviceRegistry struct {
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

func newDeviceRegistry() *deviceRegistry {
	stored, _ := lru.New[storedDeviceKey, Device](maxCachedDevices) // fails only if the size is not positive
	return &deviceRegistry{entries: map[deviceKey]*deviceConnection{}, dirty: map[deviceKey]*deviceConnection{}, stored: stored}
}

// deviceConnection is guarded by deviceRegistry.mutex.
type deviceConnection struct {
	node         *Node
	key          deviceKey
	device       Device
	sessionCount int
	// caughtUpCount is the number of sessions that are caught up.
	caughtUpCount int
	refresh       *time.Timer
}

// deviceSession is one session of a device. deviceRegistry.mutex guards it.
type deviceSession struct {
	*deviceConnection
	isCaughtUp bool
}

func truncateText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxDeviceTextBytes)], "?"))
}

func (n *Node) connectDevice(database *store.Database, name, role, version string) *deviceSession {
	key := deviceKey{database, truncateText(name)}
	device, isCached := n.devices.stored.Get(storedDeviceKey{getCurrentEpoch(database), key.name})
	if !isCached {
		device = Device{Name: key.name, FirstContact: time.Now()}
		// An unreadable record is replaced: it is informational and must not block the sync.
		_, _ = readJSON(database, devicePrefix+key.name, &device)
	}

	r := n.devices
	r.mutex.Lock()
	defer r.mutex.Unlock()
	c := r.entries[key]
	if c == nil {
		c = &deviceConnection{node: n, key: key, device: device}
		r.entries[key] = c
	}
	if c.sessionCount++; c.sessionCount == 1 {
		c.refresh = time.AfterFunc(deviceRefreshInterval, func() {
			c.update(func(*Device) {
				if c.sessionCount > 0 {
					c.refresh.Reset(deviceRefreshInterval)
					c.markDirtyLocked()
				}
			})
		})
	}
	if _, known := profiles[Role(role)]; known {
		c.device.Role = role
	}
	c.device.Version = version
	c.markDirtyLocked()
	return &deviceSession{deviceConnection: c}
}

func (c *deviceConnection) markDirtyLocked() {
	c.node.devices.dirty[c.key] = c
	c.node.requestFlush()
}

// getDeviceLocked brings the times of a connected device up to now.
func (c *deviceConnection) getDeviceLocked() Device {
	if c.device.Connected = c.sessionCount > 0; c.device.Connected {
		if c.device.LastContact = time.Now(); c.caughtUpCount > 0 {
			c.device.LastCaughtUp, c.device.SetAsideCount = c.device.LastContact, 0
		}
	}
	return c.device
}

func (c *deviceConnection) update(change func(*Device)) {
	c.node.devices.mutex.Lock()
	defer c.node.devices.mutex.Unlock()
	change(&c.device)
}

func (c *deviceConnection) countSessions() (count int) {
	c.update(func(*Device) { count = c.sessionCount })
	return count
}

func (s *deviceSession) setCaughtUpLocked(isCaughtUp bool) {
	s.getDeviceLocked()
	if s.isCaughtUp {
		s.caughtUpCount--
	}
	if s.isCaughtUp = isCaughtUp; isCaughtUp {
		s.caughtUpCount++
	}
}

func (s *deviceSession) recordProgress(progress replicate.Progress) {
	s.update(func(device *Device) {
		s.setCaughtUpLocked(progress.CaughtUp)
		if completeTime := progress.GetCompleteTime(); completeTime.After(device.LastCaughtUp) {
			device.LastCaughtUp = completeTime
		}
		_, pullCount := progress.Pull.ListRefusals()
		_, pushCount := progress.Push.ListRefusals()
		device.SetAsideCount = pullCount + pushCount
	})
}

func (s *deviceSession) disconnect() {
	s.update(func(*Device) {
		s.setCaughtUpLocked(false)
		if s.sessionCount--; s.sessionCount == 0 {
			s.refresh.Stop()
		}
		s.markDirtyLocked()
	})
}

func (n *Node) flushDevices() {
	r := n.devices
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
		r.stored.Add(storedDeviceKey{getCurrentEpoch(c.key.database), c.key.name}, devices[i])
		entries[c.key.database] = append(entries[c.key.database], encodeMetadata(devicePrefix+c.key.name, devices[i]))
	}
	for database, batch := range entries {
		if err := database.PutMetadata(batch...); err != nil {
			n.logger.Debug("cannot store device records", "database", database.Name(), "error", err)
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

// Devices returns every node that has synced the database with this one, least recently seen first.
func (n *Node) Devices(name string) ([]Device, error) {
	database, err := n.store.Database(name)
	if err != nil {
		return nil, err
	}
	byName := make(map[string]Device)
	n.devices.mutex.Lock()
	for key, c := range n.devices.entries {
		if key.database == database {
			byName[key.name] = c.getDeviceLocked()
		}
	}
	n.devices.mutex.Unlock()
	err = database.ScanMetadata(devicePrefix, func(key string, value []byte) error {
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
