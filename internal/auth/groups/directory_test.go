package groups

import (
	"reflect"
	"testing"
)

func newReadGrants(channels ...string) map[string]Grant {
	return map[string]Grant{"orders": {Read: channels}}
}

// testDirectory advances its clock with each update.
type testDirectory struct {
	Directory
	now int64
}

func (d *testDirectory) update(key Key, definition Definition) {
	d.now++
	record := Record{Definition: definition, UpdatedAt: d.now}
	if previous := d.records[key]; previous != nil {
		record = previous.Replace(definition, d.now, 0)
	}
	d.Put(key, &record)
}

func newTestDirectory() *testDirectory {
	d := &testDirectory{now: 100}
	d.update(Key{"pair", true}, Definition{Upstreams: []string{"https://gateway"}, Servers: []string{"gateway"}})
	d.update(Key{"north", true}, Definition{Grants: newReadGrants("notices"), Upstreams: []string{"https://north"}, Servers: []string{"depot-1"}})
	d.update(Key{"south", true}, Definition{Upstreams: []string{"https://south"}, Servers: []string{"depot-2"}})
	d.update(Key{"crew", true}, Definition{Grants: newReadGrants("crew"), Groups: []string{"north"}})
	d.update(Key{Name: "depot-1"}, Definition{Grants: newReadGrants("depot-1"), Groups: []string{"pair"}})
	return d
}

var tablet = Subject{Name: "tablet", EnrolledAt: 1, Definition: Definition{Groups: []string{"crew"}}}

func expectEqual(t *testing.T, subject string, actual, expected any) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s = %+v, expected %+v", subject, actual, expected)
	}
}

func (d *testDirectory) expectServed(t *testing.T, server string, channels ...string) {
	t.Helper()
	expectEqual(t, server, d.Resolve(Subject{Name: server, IsServer: true}).Grants["orders"].Read, channels)
}

func TestMoveOfACrewChangesItsMembersAndEveryServer(t *testing.T) {
	d := newTestDirectory()
	before := d.Resolve(tablet)
	expectEqual(t, "Grants", before.Grants, newReadGrants("crew", "notices"))
	d.expectServed(t, "gateway", "crew", "depot-1", "notices")

	d.update(Key{"crew", true}, Definition{Grants: newReadGrants("crew"), Groups: []string{"south"}})
	after := d.Resolve(tablet)
	expectEqual(t, "Upstreams and Servers", [][]string{after.Upstreams, after.Servers}, [][]string{{"https://south"}, {"depot-2"}})
	expectEqual(t, "a greater Version", after.Version > before.Version, true)
	d.expectServed(t, "depot-2", "crew")
	d.expectServed(t, "gateway", "depot-1", "notices")
	expectEqual(t, "former grants", d.ListFormerGrants(tablet, 0), []FormerGrants{{before.Grants, d.now}})
	expectEqual(t, "expired former grants", len(d.ListFormerGrants(tablet, d.now)), 0)
	expectEqual(t, "former grants of the depot", d.ListFormerGrants(Subject{Name: "depot-1", IsServer: true}, 0), []FormerGrants{{newReadGrants("crew", "depot-1", "notices"), d.now}})
}

func TestOnlyADepotGainsTheNamedChannelsOfMembers(t *testing.T) {
	d := newTestDirectory()
	d.update(Key{Name: "auditor"}, Definition{Grants: newReadGrants("*", "audit"), Groups: []string{"south", "crew"}})
	d.expectServed(t, "depot-2", "audit", "crew", "notices")
	expectEqual(t, "grants of a tablet with a server's name", len(d.Resolve(Subject{Name: "depot-2"}).Grants), 0)
}

func TestLaterCredentialIgnoresAnEarlierMove(t *testing.T) {
	d := newTestDirectory()
	d.update(Key{Name: tablet.Name}, Definition{Groups: []string{"south"}})
	later := tablet
	later.EnrolledAt = d.now + 1
	expectEqual(t, "Groups", [][]string{d.Resolve(tablet).Groups, d.Resolve(later).Groups}, [][]string{{"south"}, {"crew", "north"}})
}

func TestCyclesEndAndMissingGroupsAreReported(t *testing.T) {
	d := newTestDirectory()
	d.update(Key{"north", true}, Definition{Groups: []string{"crew", "missing"}, Servers: []string{"depot-1"}})
	expectEqual(t, "UnknownGroup", d.Resolve(tablet).UnknownGroup, "missing")
	d.expectServed(t, "gateway", "crew", "depot-1")
}

func TestConcurrentChangesKeepBothFormerGrantsAndRaiseTheVersion(t *testing.T) {
	d, key := newTestDirectory(), Key{"crew", true}
	ancestor := *d.records[key]
	earlier, later := ancestor.Replace(Definition{Grants: newReadGrants("a")}, 200, 0), ancestor.Replace(Definition{Grants: newReadGrants("b")}, 300, 0)
	expectEqual(t, "the merge in the other order", earlier.Merge(later), later.Merge(earlier))
	d.Put(key, new(earlier.Merge(later)))
	expectEqual(t, "former grants", d.ListFormerGrants(tablet, 0), []FormerGrants{{newReadGrants("a"), 300}, {newReadGrants("crew", "notices"), 200}})

	version := d.Resolve(tablet).Version
	d.Put(Key{Name: tablet.Name}, &Record{Definition: Definition{Groups: []string{"south"}}, UpdatedAt: 250})
	expectEqual(t, "a greater Version after an earlier, concurrent move", d.Resolve(tablet).Version > version, true)
}
