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
}

// A rangeDeletion deletes the older versions of the keys in [lower, upper).
type rangeDeletion struct {
	lower, upper   []byte
	sequenceNumber pebble.SeqNum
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

// mergeTables orders versions by their sequence numbers, and so needs no levels from a manifest.
func (i *Inspection) mergeTables(destination Destination) error {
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
	var deletions deletionSweep
	for _, table := range i.tables {
		deletions.pending = append(deletions.pending, table.deletions...)
		if err := insertCursor(&tableCursor{number: table.number, remainingBlocks: table.dataBlocks}); err != nil {
			return err
		}
	}
	slices.SortFunc(deletions.pending, func(a, b rangeDeletion) int { return bytes.Compare(a.lower, b.lower) })
	var previousKey []byte
	lastLost := i.findLastLostSequenceNumber()
	for len(cursors) > 0 {
		c := cursors[len(cursors)-1]
		next := c.entries[0]
		if !bytes.Equal(next.key.UserKey, previousKey) && isSet(next.key.Kind()) && !deletions.isDeleted(next.key) {
			if err := destination.Set(next.key.UserKey, next.value, next.key.SeqNum() > lastLost); err != nil {
				return err
			}
		}
		cursors, c.entries, previousKey = cursors[:len(cursors)-1], c.entries[1:], next.key.UserKey
		if err := insertCursor(c); err != nil {
			return err
		}
	}
	return nil
}

// A deletionSweep applies range deletions, sorted by their lower bounds, to keys in ascending order.
type deletionSweep struct{ pending, active []rangeDeletion }

func (s *deletionSweep) isDeleted(key pebble.InternalKey) bool {
	for len(s.pending) > 0 && bytes.Compare(s.pending[0].lower, key.UserKey) <= 0 {
		s.active, s.pending = append(s.active, s.pending[0]), s.pending[1:]
	}
	s.active = slices.DeleteFunc(s.active, func(d rangeDeletion) bool { return bytes.Compare(d.upper, key.UserKey) <= 0 })
	return slices.ContainsFunc(s.active, func(d rangeDeletion) bool { return d.sequenceNumber > key.SeqNum() })
}
