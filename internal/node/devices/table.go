package devices

import (
	"cmp"
	"slices"
	"sync"
	"time"
	"unique"
)

const (
	// ReportInterval is the longest time between two reports of a connected device.
	ReportInterval = 5 * time.Minute
	// maxReportAge ends the connection of a device whose server has stopped reporting.
	maxReportAge = 2*ReportInterval + time.Minute
	// maxTableRows bounds the memory that a defective depot can take. It is five times the largest planned fleet.
	maxTableRows = 2_000_000
)

// A Report is what one server knew of a device.
type Report struct {
	// Database is a logical name.
	Database string `json:"database"`
	Device
	IsCaughtUp bool      `json:"is_caught_up,omitzero"`
	ReportedAt time.Time `json:"reported_at"`
}

// getDevice returns the device as of now.
func (r *Report) getDevice(now time.Time) Device {
	device := r.Device
	device.Connected = device.Connected && now.Sub(r.ReportedAt) < maxReportAge
	if !device.Connected || !r.IsCaughtUp {
		device.LagSeconds = device.computeLagSeconds(now)
	}
	return device
}

// isLaterThan compares the last contacts. If two servers had one at the same time, the device has gone to the one where it is connected.
func (r *Report) isLaterThan(other *Report) bool {
	if r.LastContact.Equal(other.LastContact) && r.Server != other.Server && r.Connected != other.Connected {
		return r.Connected
	}
	return cmp.Or(r.LastContact.Compare(other.LastContact), r.ReportedAt.Compare(other.ReportedAt)) > 0
}

type reportKey struct{ database, name string }

type tableRow struct {
	Report
	// sequence orders the changes of the table. isRelayed is false for a report that ListChanges need not return.
	sequence  uint64
	index     int
	isRelayed bool
}

// A Table holds the latest report of each device, from any server. It is safe for concurrent use, and its zero value is empty.
type Table struct {
	mutex sync.RWMutex
	// indexes locates a device in rows, where it keeps its index.
	indexes map[reportKey]int
	rows    []*tableRow
	// log holds the rows, which are immutable, in order of sequence. Some have been replaced.
	log      []*tableRow
	sequence uint64
}

// Merge keeps each report that is later than the device's row. It reports whether any was.
func (t *Table) Merge(reports []Report, isRelayed bool) (hasChanged bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.indexes == nil {
		t.indexes = map[reportKey]int{}
	}
	// A server whose clock is far ahead must not hide the reports of the others.
	limit := time.Now().Add(ReportInterval)
	for _, report := range reports {
		report.Name, report.CredentialName = truncateText(report.Name), ""
		for _, text := range []*string{&report.Database, &report.Role, &report.Version, &report.Server} {
			*text = unique.Make(truncateText(*text)).Value()
		}
		key := reportKey{report.Database, report.Name}
		index, isKnown := t.indexes[key]
		if report.LastContact.After(limit) || report.LastCaughtUp.After(limit) || report.ReportedAt.After(limit) || !isKnown && len(t.rows) >= maxTableRows {
			continue
		}
		if isKnown {
			previous := t.rows[index]
			if !report.isLaterThan(&previous.Report) {
				continue
			}
			report.inheritTimes(previous.Device)
		} else {
			index, t.indexes[key], t.rows = len(t.rows), len(t.rows), append(t.rows, nil)
		}
		t.sequence, hasChanged = t.sequence+1, true
		t.rows[index] = &tableRow{report, t.sequence, index, isRelayed}
		t.log = append(t.log, t.rows[index])
	}
	if len(t.log) > len(t.rows)*5/4 {
		t.log = slices.DeleteFunc(t.log, func(row *tableRow) bool { return !t.isCurrent(row) })
	}
	return hasChanged
}

// inheritTimes keeps the lag of a device that has changed its server.
func (d *Device) inheritTimes(earlier Device) {
	if earlier.LastCaughtUp.After(d.LastCaughtUp) {
		d.LastCaughtUp = earlier.LastCaughtUp
	}
	if earlier.FirstContact.Before(d.FirstContact) {
		d.FirstContact = earlier.FirstContact
	}
}

func (t *Table) isCurrent(row *tableRow) bool {
	return t.rows[row.index] == row
}

// ListChanges returns up to limit reports that were merged after the position after, and the position that follows them.
func (t *Table) ListChanges(after uint64, limit int, isForRelay bool) (reports []Report, next uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	start, _ := slices.BinarySearchFunc(t.log, after+1, func(row *tableRow, sequence uint64) int { return cmp.Compare(row.sequence, sequence) })
	for _, row := range t.log[start:] {
		if len(reports) == limit {
			return reports, row.sequence - 1
		}
		if (row.isRelayed || !isForRelay) && t.isCurrent(row) {
			reports = append(reports, row.Report)
		}
	}
	return reports, t.sequence
}

// GetSequence returns the position after the latest change.
func (t *Table) GetSequence() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.sequence
}

// FindReport returns nil if the device has none. The caller must not change the result.
func (t *Table) FindReport(database, name string) *Report {
	if row := t.findRow(database, name); row != nil {
		return &row.Report
	}
	return nil
}

func (t *Table) findRow(database, name string) *tableRow {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if index, isKnown := t.indexes[reportKey{database, name}]; isKnown {
		return t.rows[index]
	}
	return nil
}

func (t *Table) cloneRows() []*tableRow {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clone(t.rows)
}
