package devices

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// The states of a Row.
const (
	StateConnected  = "connected"
	StateDay        = "day"
	StateWeek       = "week"
	StateThreeWeeks = "three_weeks"
	StateStale      = "stale"
	StateNever      = "never"
	// StateMoved is for a depot's device that its groups assign to other servers.
	StateMoved   = "moved"
	StateRevoked = "revoked"
)

// States lists the values of Row.State.
var States = []string{StateConnected, StateDay, StateWeek, StateThreeWeeks, StateStale, StateNever, StateMoved, StateRevoked}

// An Enrollment is what a listing needs of a device's credential.
type Enrollment struct {
	Name, Role string
	EnrolledAt time.Time
	// Groups are the credential's own.
	Groups             []string
	IsRevoked, IsMoved bool
	// HasGrant lists the device even if it has never synced the database.
	HasGrant bool
	// IsOutsideGroup excludes the device because of Query.Group.
	IsOutsideGroup bool
}

// A Row is one device of a listing.
type Row struct {
	Device
	State  string   `json:"state"`
	Groups []string `json:"groups,omitempty"`
}

// A Query selects devices. Its zero value selects all, and returns none of them.
type Query struct {
	Prefix, State, Server, Group string
	// Search is a part of the name, in any case.
	Search string
	// OlderThan selects devices that have been silent, or else enrolled, for that long, unless they are moved or revoked.
	OlderThan time.Duration
	// HasPendingEdits selects devices with work that no server had at their last report.
	HasPendingEdits bool
	Skip, Limit     int
}

// A Page is the answer to a Query.
type Page struct {
	// Total counts the devices that the query selects. Rows has some of them, least recently seen first.
	Total int   `json:"total"`
	Rows  []Row `json:"devices"`
	// Counts covers every device, by state.
	Counts map[string]int `json:"counts"`
	// MaxLagSeconds and PendingDeviceCount cover every device that has synced and is neither moved nor revoked.
	MaxLagSeconds      int64 `json:"-"`
	PendingDeviceCount int   `json:"-"`
}

// A Listing joins enrollments and reports by name, and answers one Query. It makes one lookup in a large map per device.
type Listing struct {
	now      time.Time
	database string
	query    Query
	table    *Table
	// unjoinedRows, by tableRow.index, and unjoinedLocal hold the reports that no enrollment has taken.
	unjoinedRows  []*tableRow
	unjoinedLocal map[string]*Report

	page    Page
	matches []listedDevice
}

// listedDevice is small, because all that match are sorted.
type listedDevice struct {
	contactTime int64
	enrollment  *Enrollment
	report      *Report
}

// NewListing uses the reports of database in table, and those of local that are at least as recent.
func NewListing(now time.Time, database string, query Query, table *Table, local []Report) *Listing {
	l := &Listing{now: now, database: database, query: query, table: table, unjoinedRows: table.cloneRows(), unjoinedLocal: map[string]*Report{}}
	l.page, l.query.Search = Page{Rows: []Row{}, Counts: map[string]int{}}, strings.ToLower(query.Search)
	for index := range local {
		l.unjoinedLocal[local[index].Name] = selectLaterReport(l.unjoinedLocal[local[index].Name], &local[index])
	}
	return l
}

// selectLaterReport may change local, and prefers it. Either argument may be nil.
func selectLaterReport(other, local *Report) *Report {
	if other == nil || local == nil || local.LastContact.Before(other.LastContact) {
		return cmp.Or(other, local)
	}
	local.inheritTimes(other.Device)
	return local
}

// OmitRelayed hides what other servers report of name, which is the listing node's own.
func (l *Listing) OmitRelayed(name string) { l.takeRelayed(name) }

func (l *Listing) takeRelayed(name string) *Report {
	row := l.table.findRow(l.database, name)
	if row == nil || row.index >= len(l.unjoinedRows) || l.unjoinedRows[row.index] == nil {
		return nil
	}
	l.unjoinedRows[row.index] = nil
	return &row.Report
}

// AddEnrollment must be called at most once for a name.
func (l *Listing) AddEnrollment(enrollment Enrollment) {
	local := l.unjoinedLocal[enrollment.Name]
	if local != nil {
		delete(l.unjoinedLocal, enrollment.Name)
	}
	if report := selectLaterReport(l.takeRelayed(enrollment.Name), local); report != nil || enrollment.HasGrant && !enrollment.IsRevoked {
		l.addDevice(enrollment, report)
	}
}

func (l *Listing) addDevice(enrollment Enrollment, report *Report) {
	row, page, query := l.buildRow(&enrollment, report), &l.page, &l.query
	page.Counts[row.State]++
	isActive := row.State != StateRevoked && row.State != StateMoved
	if page.MaxLagSeconds = max(page.MaxLagSeconds, row.LagSeconds); isActive && row.PendingEdits > 0 {
		page.PendingDeviceCount++
	}
	if enrollment.IsOutsideGroup || query.State != "" && query.State != row.State || query.Server != "" && query.Server != row.Server ||
		query.HasPendingEdits && row.PendingEdits == 0 || !strings.HasPrefix(row.Name, query.Prefix) ||
		query.Search != "" && !strings.Contains(strings.ToLower(row.Name), query.Search) ||
		query.OlderThan > 0 && (!isActive || l.now.Sub(cmp.Or(row.LastContact, enrollment.EnrolledAt)) < query.OlderThan) {
		return
	}
	if page.Total++; query.Limit > 0 {
		listed := listedDevice{enrollment: new(enrollment), report: report}
		if report != nil {
			listed.contactTime = row.LastContact.UnixNano()
		}
		l.matches = append(l.matches, listed)
	}
}

func (l *Listing) buildRow(enrollment *Enrollment, report *Report) Row {
	const day = 24 * time.Hour
	row := Row{Device: Device{Name: enrollment.Name}, Groups: enrollment.Groups}
	if report != nil {
		row.Device = report.getDevice(l.now)
	}
	row.Role = cmp.Or(row.Role, enrollment.Role)
	switch age := l.now.Sub(row.LastContact); {
	case enrollment.IsRevoked:
		row.State, row.Connected, row.LagSeconds = StateRevoked, false, 0
	case report == nil:
		row.State = StateNever
	case row.Connected:
		row.State = StateConnected
	case enrollment.IsMoved:
		row.State, row.LagSeconds = StateMoved, 0
	case age < day:
		row.State = StateDay
	case age < 7*day:
		row.State = StateWeek
	case age < 21*day:
		row.State = StateThreeWeeks
	default:
		row.State = StateStale
	}
	return row
}

// Finish adds the devices without an enrollment, such as those that sync with a password, and returns the page.
func (l *Listing) Finish() Page {
	for name := range l.unjoinedLocal {
		l.AddEnrollment(Enrollment{Name: name, IsOutsideGroup: l.query.Group != ""})
	}
	for _, row := range l.unjoinedRows {
		if row != nil && row.Database == l.database {
			l.addDevice(Enrollment{Name: row.Name, IsOutsideGroup: l.query.Group != ""}, &row.Report)
		}
	}
	slices.SortFunc(l.matches, func(a, b listedDevice) int {
		if a.contactTime != b.contactTime {
			return cmp.Compare(a.contactTime, b.contactTime)
		}
		return strings.Compare(a.enrollment.Name, b.enrollment.Name)
	})
	matches := l.matches[min(l.query.Skip, len(l.matches)):]
	for _, listed := range matches[:min(l.query.Limit, len(matches))] {
		l.page.Rows = append(l.page.Rows, l.buildRow(listed.enrollment, listed.report))
	}
	return l.page
}
