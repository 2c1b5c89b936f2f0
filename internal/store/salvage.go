package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// copyReadableKeys replays the tables of source into l, oldest first, and returns the number of
// damaged tables. It reads each table by itself, because a merged iterator would also lose the
// intact keys that other tables hold in the range of a damaged block. Derived keys are left out.
func (l *keyLoader) copyReadableKeys(source *pebble.DB, options sstable.ReaderOptions) (damagedCount int, err error) {
	levels, err := source.SSTables()
	if err != nil {
		return 0, classifyError(err)
	}
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	for _, level := range slices.Backward(levels) {
		for _, table := range level {
			if err := l.store.closing.get(); err != nil {
				return 0, err
			}
			path := l.store.joinPath(engineDirectoryName, fmt.Sprintf("%s.sst", table.BackingSSTNum))
			if err := classifyError(l.copyTable(path, options)); errors.Is(err, ErrCorruption) {
				l.store.options.Logger.Error("skipping the damaged part of a table", "path", path, "error", err.Error())
				damagedCount++
			} else if err != nil {
				return 0, err
			}
		}
	}
	return damagedCount, l.flush()
}

// copyTable copies the keys before the first damaged block and after the last one.
func (l *keyLoader) copyTable(path string, options sstable.ReaderOptions) error {
	file, err := l.store.options.FS.Open(path)
	if isNotExist(err) {
		return fmt.Errorf("%w: %w", ErrCorruption, err)
	} else if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	deletions, err := l.copyRangeDeletions(table)
	err = errors.Join(err, l.copyPoints(table, deletions, false))
	if errors.Is(classifyError(err), ErrCorruption) {
		if backwardError := classifyError(l.copyPoints(table, deletions, true)); backwardError != nil && !errors.Is(backwardError, ErrCorruption) {
			err = backwardError
		}
	}
	return errors.Join(err, table.Close())
}

// A rangeDeletion covers keys of its own table if that was written while a bodySnapshot was open.
type rangeDeletion struct {
	keyRange
	sequenceNumber pebble.SeqNum
}

// isDeleted takes sorted, disjoint deletions.
func isDeleted(key pebble.InternalKey, deletions []rangeDeletion) bool {
	index := sort.Search(len(deletions), func(index int) bool { return bytes.Compare(key.UserKey, deletions[index].upper) < 0 })
	return index < len(deletions) && bytes.Compare(key.UserKey, deletions[index].lower) >= 0 && key.SeqNum() < deletions[index].sequenceNumber
}

func (l *keyLoader) copyRangeDeletions(table *sstable.Reader) (deletions []rangeDeletion, err error) {
	iterator, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || iterator == nil {
		return nil, err
	}
	defer iterator.Close()
	span, err := iterator.First()
	for ; span != nil; span, err = iterator.Next() {
		l.batch.deleteRange(span.Start, span.End)
		deletions = append(deletions, rangeDeletion{keyRange{lower: bytes.Clone(span.Start), upper: bytes.Clone(span.End)}, span.LargestSeqNum()})
	}
	return deletions, err
}

func (l *keyLoader) copyPoints(table *sstable.Reader, deletions []rangeDeletion, isBackward bool) error {
	iterator, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	first, next := iterator.First, iterator.Next
	if isBackward {
		first, next = iterator.Last, iterator.Prev
	}
	var previousKey []byte
	for pair := first(); pair != nil && err == nil; pair = next() {
		// The versions of a key are sorted newest first, and the newest must be applied last.
		key := pair.K.UserKey
		if isDerivedKey(key) || isDeleted(pair.K, deletions) || !isBackward && bytes.Equal(key, previousKey) {
			continue
		}
		previousKey = append(previousKey[:0], key...)
		var value []byte
		if kind := pair.Kind(); kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete {
			l.batch.delete(key)
		} else if value, _, err = pair.Value(nil); err == nil {
			l.batch.set(key, value)
		}
		err = errors.Join(err, l.flushIfFull())
	}
	return errors.Join(err, iterator.Error(), iterator.Close())
}

// isDerivedKey reports whether key depends on the records: an index, which rebuildIndexes
// recreates, or a fingerprint, which is wrong for a document that reverts to an older state.
func isDerivedKey(key []byte) bool {
	kind := key[keyPrefixLength-1]
	return decodeKeyspace(key) != catalog && slices.Contains([]byte{kindAttached, kindBlob, kindChannel, kindPointer, kindConflict, kindFingerprints}, kind)
}
