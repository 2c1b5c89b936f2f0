package kv

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// A Range is the half-open range [lower, upper) with an iteration order.
type Range struct {
	Lower, Upper []byte
	Descending   bool
}

// NewPrefixRange returns the keys that start with prefix.
func NewPrefixRange(prefix []byte) Range {
	return Range{Lower: prefix, Upper: ComputePrefixEnd(prefix)}
}

// ErrStopIteration ends a scan without an error.
var ErrStopIteration = errors.New("stop iteration")

// IgnoreStop returns nil for ErrStopIteration, and otherwise err.
func IgnoreStop(err error) error {
	if errors.Is(err, ErrStopIteration) {
		return nil
	}
	return err
}

// ComputePrefixEnd returns the smallest key above every key that starts with prefix.
// prefix must contain a byte below 0xff.
func ComputePrefixEnd(prefix []byte) []byte {
	end := append([]byte(nil), prefix...)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// ComputeSuccessor returns the smallest key above key.
func ComputeSuccessor(key []byte) []byte {
	return append(key[:len(key):len(key)], 0)
}

// An Iterator reads the keys as they were when it was created. It keeps memtables and tables alive
// until Close. A key or value that it returns is valid until it moves.
type Iterator pebble.Iterator

func wrapIterator(iterator *pebble.Iterator, err error) (*Iterator, error) {
	return (*Iterator)(iterator), ClassifyError(err)
}

func (i *Iterator) unwrap() *pebble.Iterator { return (*pebble.Iterator)(i) }

// NewIterator returns an iterator for scans and for keys that are likely to exist.
func (e *Engine) NewIterator() (*Iterator, error) { return wrapIterator(e.db.NewIter(nil)) }

// NewPointIterator returns an iterator for keys that are often absent: it uses the filters of the last level too.
func (e *Engine) NewPointIterator() (*Iterator, error) {
	return wrapIterator(e.db.NewIter(&pebble.IterOptions{UseL6Filters: true}))
}

// Clone is NewIterator on the same state as i.
func (i *Iterator) Clone() (*Iterator, error) {
	return wrapIterator(i.unwrap().Clone(pebble.CloneOptions{IterOptions: &pebble.IterOptions{UseL6Filters: l6f}}))
}

// Close accepts nil. It has no result, which would only repeat the error of the last seek.
func (i *Iterator) Close() {
	if i != nil {
		_ = i.unwrap().Close()
	}
}

// Key returns the current key.
func (i *Iterator) Key() []byte { return i.unwrap().Key() }

// Value returns the current value.
func (i *Iterator) Value() ([]byte, error) {
	value, err := i.unwrap().ValueAndErr()
	return value, ClassifyError(err)
}

// Contains seeks key, and reports whether it exists.
func (i *Iterator) Contains(key []byte) (bool, error) {
	if i.unwrap().SeekPrefixGE(key) {
		return true, nil
	}
	return false, ClassifyError(i.unwrap().Error())
}

// SeekValue returns the value of key, or nil if key is absent.
func (i *Iterator) SeekValue(key []byte) ([]byte, error) {
	if exists, err := i.Contains(key); !exists {
		return nil, err
	}
	return i.Value()
}

// SeekWithLimit moves to the first key from key on, and reports whether there is one.
// It stops skipping deleted keys at limit.
func (i *Iterator) SeekWithLimit(key, limit []byte) bool {
	return i.unwrap().SeekGEWithLimit(key, limit) == pebble.IterValid
}

// NextWithLimit is SeekWithLimit for the key after the current one.
func (i *Iterator) NextWithLimit(limit []byte) bool {
	return i.unwrap().NextWithLimit(limit) == pebble.IterValid
}

// Scan visits the keys in bounds, to which it restricts i.
func (i *Iterator) Scan(bounds Range, visit func(key, value []byte) error) error {
	if bounds.Upper != nil && string(bounds.Lower) >= string(bounds.Upper) {
		return nil
	}
	iterator := i.unwrap()
	iterator.SetBounds(bounds.Lower, bounds.Upper)
	first, next := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if bounds.Descending {
		first, next = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	for valid := first(iterator); valid; valid = next(iterator) {
		value, err := i.Value()
		if err != nil {
			return err
		}
		if err := visit(iterator.Key(), value); err != nil {
			return IgnoreStop(err)
		}
	}
	return ClassifyError(iterator.Error())
}

// Scan visits the keys in bounds. key and value are valid only during visit.
func (e *Engine) Scan(bounds Range, visit func(key, value []byte) error) error {
	iterator, err := e.NewIterator()
	if err != nil {
		return err
	}
	defer iterator.Close()
	return iterator.Scan(bounds, visit)
}

// A Snapshot is a fixed state for long use. Unlike an Iterator, it keeps no memtable or table alive.
type Snapshot struct{ snapshot *pebble.Snapshot }

// NewSnapshot returns the current state, which the caller must close.
func (e *Engine) NewSnapshot() *Snapshot { return &Snapshot{e.db.NewSnapshot()} }

// NewIterator returns an iterator on the state of s.
func (s *Snapshot) NewIterator() (*Iterator, error) { return wrapIterator(s.snapshot.NewIter(nil)) }

// Close releases the state.
func (s *Snapshot) Close() { _ = s.snapshot.Close() } // always returns nil
