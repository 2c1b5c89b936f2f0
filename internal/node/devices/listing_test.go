package devices

import (
	"fmt"
	"maps"
	"testing"
	"time"
)

const day = 24 * time.Hour

func newTestReport(name, server string, contact time.Time) Report {
	return Report{Database: "orders", Device: Device{Name: name, Server: server, FirstContact: contact, LastContact: contact, LastCaughtUp: contact}, ReportedAt: contact}
}

func selectEnrolled(listing *Listing, enrollments []Enrollment) Page {
	for _, enrollment := range enrollments {
		enrollment.HasGrant = true
		listing.AddEnrollment(enrollment)
	}
	return listing.Finish()
}

func listNames(page Page) (names string) {
	for _, row := range page.Rows {
		names += row.Name + " "
	}
	return names
}

func TestListingCountsAllAndPagesMatches(t *testing.T) {
	now := time.Now()
	depot := newTestReport("depot", "hub", now)
	depot.Connected = true
	var table Table
	for dayCount := range 100 {
		table.Merge([]Report{newTestReport(fmt.Sprintf("Tablet-%02d", dayCount), "depot", now.Add(-time.Duration(dayCount)*day))}, true)
	}
	selectPage := func(query Query) Page { return NewListing(now, "orders", query, &table, []Report{depot}).Finish() }
	page := selectPage(Query{State: StateStale, Skip: 10, Limit: 50})
	if expected := map[string]int{"connected": 1, "day": 1, "week": 6, "three_weeks": 14, "stale": 79}; !maps.Equal(page.Counts, expected) {
		t.Errorf("Counts = %v, expected %v", page.Counts, expected)
	}
	if page.Total != 79 || len(page.Rows) != 50 || page.Rows[0].Name != "Tablet-89" {
		t.Errorf("page has %d of %d devices from %q, expected 50 of 79 from Tablet-89", len(page.Rows), page.Total, page.Rows[0].Name)
	}
	if page = selectPage(Query{Search: "tABLET-0"}); page.Total != 10 {
		t.Errorf("the search matched %d devices, expected 10", page.Total)
	}
}

func TestRevokedMovedAndUnusedDevicesRaiseNoLag(t *testing.T) {
	now := time.Now()
	reports := []Report{newTestReport("revoked", "", now.Add(-90*day)), newTestReport("moved", "", now.Add(-80*day)), newTestReport("late", "", now.Add(-30*day))}
	enrollments := []Enrollment{{Name: "revoked", IsRevoked: true}, {Name: "moved", IsMoved: true}, {Name: "unused", EnrolledAt: now.Add(-70 * day)}, {Name: "new", EnrolledAt: now}}
	page := selectEnrolled(NewListing(now, "orders", Query{OlderThan: 21 * day, Limit: 10}, new(Table), reports), enrollments)
	if names := listNames(page); names != "unused late " || page.MaxLagSeconds != int64(30*day/time.Second) {
		t.Errorf("the page has %q and a lag of %d s, expected unused, late and 30 days", names, page.MaxLagSeconds)
	}
}

func TestLatestContactPrevailsInAnyOrder(t *testing.T) {
	now := time.Now()
	earlier, later, future := newTestReport("tablet", "old", now.Add(-day)), newTestReport("tablet", "new", now), newTestReport("tablet", "fast clock", now.Add(day))
	earlier.ReportedAt, earlier.PendingEdits = now.Add(time.Second), 30
	for _, reports := range [][]Report{{earlier, later, future}, {future, later, earlier}} {
		var table Table
		table.Merge(reports, true)
		changes, next := table.ListChanges(0, 10, true)
		if len(changes) != 1 || changes[0].Server != "new" || changes[0].PendingEdits != 0 {
			t.Errorf("ListChanges() = %+v, expected only the report of the new server", changes)
		}
		if table.Merge(changes, true) || table.GetSequence() != next {
			t.Error("an echo changed the table, so two hubs would repeat it for ever")
		}
	}
}

func TestConnectionEndsWhenItsServerStopsReporting(t *testing.T) {
	report := newTestReport("tablet", "depot", time.Now())
	report.Connected, report.IsCaughtUp = true, true
	if recent, old := report.getDevice(report.ReportedAt.Add(ReportInterval)), report.getDevice(report.ReportedAt.Add(time.Hour)); !recent.Connected || recent.LagSeconds != 0 || old.Connected || old.LagSeconds != 3600 {
		t.Errorf("the device is %+v and later %+v, expected connected and then an hour's lag", recent, old)
	}
}

func BenchmarkPageOf400000Devices(b *testing.B) {
	var table Table
	now, enrollments := time.Now(), make([]Enrollment, 400_000)
	for index := range enrollments {
		enrollments[index].Name = fmt.Sprint("tablet-", index)
		table.Merge([]Report{newTestReport(enrollments[index].Name, "depot", now.Add(-time.Duration(index)*time.Second))}, true)
	}
	for b.Loop() {
		selectEnrolled(NewListing(now, "orders", Query{Skip: 200_000, Limit: 50}, &table, nil), enrollments)
	}
}
