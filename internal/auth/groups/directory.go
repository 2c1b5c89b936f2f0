package groups

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// A Key identifies a group, or the membership of a credential.
type Key struct {
	Name    string
	IsGroup bool
}

// A Directory holds the records of a fleet. It is safe for concurrent use, and its zero value is empty.
type Directory struct {
	revision atomic.Uint64

	mutex   sync.RWMutex
	records map[Key]*Record
	// children is indexed by a group's name, and servedGroups by a server's. Both also cover former versions.
	children, servedGroups edgeIndex
	// latestUpdate is the greatest UpdatedAt, and updateSum the sum over records.
	latestUpdate, updateSum int64
	// servedChannels caches the current result of collectServedChannels by a server's name. Put clears it.
	servedChannels sync.Map
}

type edgeIndex map[string]map[Key]struct{}

func (index edgeIndex) update(names []string, key Key, isPresent bool) {
	for _, name := range names {
		switch {
		case !isPresent:
			delete(index[name], key)
		case index[name] == nil:
			index[name] = map[Key]struct{}{key: {}}
		default:
			index[name][key] = struct{}{}
		}
	}
}

// Put replaces the record of key. A nil record deletes it.
func (d *Directory) Put(key Key, record *Record) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.records == nil {
		d.records, d.children, d.servedGroups = map[Key]*Record{}, edgeIndex{}, edgeIndex{}
	}
	updateEdges := func(record *Record, isPresent bool) {
		for _, version := range record.listVersions() {
			d.children.update(version.Groups, key, isPresent)
			d.servedGroups.update(version.Servers, key, isPresent)
		}
	}
	if previous := d.records[key]; previous != nil {
		updateEdges(previous, false)
		delete(d.records, key)
		d.updateSum -= previous.UpdatedAt
	}
	if record != nil {
		updateEdges(record, true)
		d.records[key], d.latestUpdate, d.updateSum = record, max(d.latestUpdate, record.UpdatedAt), d.updateSum+record.UpdatedAt
	}
	d.servedChannels.Clear()
	d.revision.Add(1)
}

// GetRevision returns a number that changes with every Put. It takes no lock.
func (d *Directory) GetRevision() uint64 { return d.revision.Load() }

// GetLatestUpdate returns the greatest UpdatedAt. A new record must exceed it, so that it raises Resolution.Version.
func (d *Directory) GetLatestUpdate() int64 {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.latestUpdate
}

// GetGroup reports false for an unknown or removed group.
func (d *Directory) GetGroup(name string) (_ Definition, exists bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if record := d.records[Key{name, true}]; record != nil && !record.IsRemoved {
		return record.Definition, true
	}
	return Definition{}, false
}

// ListGroups returns the sorted names of the groups that are not removed.
func (d *Directory) ListGroups() (names []string) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for key := range maps.Keys(d.records) {
		if key.IsGroup && !d.records[key].IsRemoved {
			names = append(names, key.Name)
		}
	}
	slices.Sort(names)
	return names
}

// ListKeys returns the key of every record, in any order. That includes removed groups.
func (d *Directory) ListKeys() []Key {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.Collect(maps.Keys(d.records))
}

// GetMembership returns the current definition of subject: that of its record, or else that of its token.
func (d *Directory) GetMembership(subject Subject) Definition {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if record := d.findMembership(subject); record != nil {
		return record.Definition
	}
	return subject.Definition
}

// findMembership ignores the record of an earlier credential of the same name. It requires mutex.
func (d *Directory) findMembership(subject Subject) *Record {
	if record := d.records[Key{Name: subject.Name}]; record != nil && record.UpdatedAt >= subject.EnrolledAt {
		return record
	}
	return nil
}
