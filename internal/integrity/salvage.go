package integrity

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// A Destination receives salvaged operations in the order in which they must be applied.
type Destination interface {
	// Set stores a key. followsLoss tells that this write is newer than every write that may be lost.
	Set(key, value []byte, followsLoss bool) error
	Delete(key []byte) error
	DeleteRange(lower, upper []byte) error
	// IsNewer reports whether value is certain to have been written to key after other.
	IsNewer(key, value, other []byte) bool
}

// A rangeDeletion deletes the older versions of the keys in [lower, upper).
type rangeDeletion struct {
	lower, upper   []byte
	sequenceNumber pebble.SeqNum
}

// A tableDeletion is a rangeDeletion of the table with number.
type tableDeletion struct {
	rangeDeletion
	number uint64
}

// Salvage copies the newest readable version of each key. It requires InspectTables and Correct.
func (i *Inspection) Salvage(destination Destination) error {
	if err := i.mergeTables(destination); err != nil {
		return err
	}
	for index, log := range i.logs {
		if slices.ContainsFunc(i.logs[index+1:], liveLog.hasLoss) {
			log.lossEnd = math.MaxInt64
		}
		if err := i.directory.replayLog(log, destination); err != nil {
			return err
		}
	}
	return nil
}

func (d Directory) replayLog(log liveLog, destination Destination) (err error) {
	_, scanError := d.scanLog(log.number, func(batch []byte, end int64) {
		visitBatch(batch, func(kind pebble.InternalKeyKind, key, value []byte) {
			switch {
			case err != nil || end > log.length || kind == pebble.InternalKeyKindLogData:
			case isSet(kind):
				err = destination.Set(key, value, end > log.lossEnd)
			case kind == pebble.InternalKeyKindRangeDelete:
				err = destination.DeleteRange(key, value)
			default:
				err = destination.Delete(key)
			}
		})
	})
	return errors.Join(err, scanError)
}

// compareEntries sorts by key, and the versions of a key newest first.
func compareEntries(a, b entry) int {
	return cmp.Or(bytes.Compare(a.key.UserKey, b.key.UserKey), cmp.Compare(b.key.Trailer, a.key.Trailer))
}

// A tableCursor holds the unread entries of one block. It keeps no file open, because a hub has thousands of tables.
type tableCursor struct {
	number          uint64
	entries         []entry
	remainingBlocks []block.Handle
}

func (d Directory) fillCursor(c *tableCursor) error {
	for ; len(c.entries) == 0 && len(c.remainingBlocks) > 0; c.remainingBlocks = c.remainingBlocks[1:] {
		file, err := d.openTable(c.number)
		if err != nil {
			return err
		}
		data := file.readBlock(c.remainingBlocks[0])
		if err := errors.Join(file.readError, file.Close()); err != nil {
			return err
		}
		isValid := isIntactBlock(data)
		if isValid {
			c.entries, isValid = d.decodeDataBlock(data)
		}
		if !isValid {
			return fmt.Errorf("the block at offset %d of %s is no longer readable", c.remainingBlocks[0].Offset, tableFiles.formatName(c.number))
		}
	}
	return nil
}

// findLastLostSequenceNumber returns a bound for comparison with the keys in tables.
func (i *Inspection) findLastLostSequenceNumber() (last pebble.SeqNum) {
	if i.manifest == nil || slices.ContainsFunc(i.logs, liveLog.hasLoss) {
		return math.MaxUint64
	}
	for _, table := range i.tables {
		if len(table.lostRanges) > 0 {
			last = max(last, table.lastSequenceNumber)
		}
	}
	return last
}

// visitEntries visits the entries of all tables in the order of compareEntries, with the number of their table.
func (i *Inspection) visitEntries(visit func(number uint64, next entry) error) error {
	// cursors is sorted so that the last one has the next entry. Compaction into the last level sets
	// sequence numbers to 0, so among equal ones the newest table wins.
	var cursors []*tableCursor
	insertCursor := func(c *tableCursor) error {
		if err := i.directory.fillCursor(c); err != nil || len(c.entries) == 0 {
			return err
		}
		index, _ := slices.BinarySearchFunc(cursors, c, func(a, b *tableCursor) int {
			return cmp.Or(compareEntries(b.entries[0], a.entries[0]), cmp.Compare(a.number, b.number))
		})
		cursors = slices.Insert(cursors, index, c)
		return nil
	}
	for _, table := range i.tables {
		if err := insertCursor(&tableCursor{number: table.number, remainingBlocks: table.dataBlocks}); err != nil {
			return err
		}
	}
	for len(cursors) > 0 {
		c := cursors[len(cursors)-1]
		if err := visit(c.number, c.entries[0]); err != nil {
			return err
		}
		cursors, c.entries = cursors[:len(cursors)-1], c.entries[1:]
		if err := insertCursor(c); err != nil {
			return err
		}
	}
	return nil
}

// mergeTables orders versions by their sequence numbers, and so needs no levels from a manifest.
func (i *Inspection) mergeTables(destination Destination) error {
	superseded, err := i.findSupersededTables(destination)
	if err != nil {
		return err
	}
	deletions := deletionSweep{superseded: superseded}
	for _, table := range i.tables {
		for _, deletion := range table.deletions {
			deletions.pending = append(deletions.pending, tableDeletion{deletion, table.number})
		}
	}
	slices.SortFunc(deletions.pending, func(a, b tableDeletion) int { return bytes.Compare(a.lower, b.lower) })
	var previousKey []byte
	lastLost := i.findLastLostSequenceNumber()
	return i.visitEntries(func(number uint64, next entry) error {
		if bytes.Equal(next.key.UserKey, previousKey) || superseded.covers(number, next.key.UserKey) {
			return nil
		}
		if previousKey = next.key.UserKey; !isSet(next.key.Kind()) || deletions.isDeleted(number, next.key) {
			return nil
		}
		return destination.Set(next.key.UserKey, next.value, next.key.SeqNum() > lastLost)
	})
}

// A deletionSweep applies range deletions, sorted by their lower bounds, to keys in ascending order.
type deletionSweep struct {
	pending, active []tableDeletion
	superseded      supersededTables
}

// isDeleted takes a key of the table with number.
func (s *deletionSweep) isDeleted(number uint64, key pebble.InternalKey) bool {
	for len(s.pending) > 0 && bytes.Compare(s.pending[0].lower, key.UserKey) <= 0 {
		s.active, s.pending = append(s.active, s.pending[0]), s.pending[1:]
	}
	s.active = slices.DeleteFunc(s.active, func(d tableDeletion) bool { return bytes.Compare(d.upper, key.UserKey) <= 0 })
	return slices.ContainsFunc(s.active, func(d tableDeletion) bool {
		return d.sequenceNumber > key.SeqNum() && !s.superseded.isReplacedBy(d.number, number)
	})
}
