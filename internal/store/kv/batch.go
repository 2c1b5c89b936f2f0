package kv

import "github.com/cockroachdb/pebble/v2"

// A Batch collects the writes of one commit. Its methods copy their arguments. They have no error
// results, because only an indexed pebble.Batch can fail to add a key.
type Batch struct{ batch *pebble.Batch }

// NewBatch returns an empty batch, which the caller must close.
func (e *Engine) NewBatch() Batch { return Batch{e.db.NewBatch()} }

func (b Batch) Set(key, value []byte)           { _ = b.batch.Set(key, value, nil) }
func (b Batch) Delete(key []byte)               { _ = b.batch.Delete(key, nil) }
func (b Batch) DeleteRange(lower, upper []byte) { _ = b.batch.DeleteRange(lower, upper, nil) }
func (b Batch) Close()                          { _ = b.batch.Close() }
func (b Batch) Empty() bool                     { return b.batch.Empty() }

// Len returns the encoded size in bytes.
func (b Batch) Len() int { return b.batch.Len() }

// SingleDelete deletes a key that was set exactly once. The tombstone vanishes together with the value.
func (b Batch) SingleDelete(key []byte) { _ = b.batch.SingleDelete(key, nil) }

// Reserve grows the batch once for a large write. Doubling would copy it, and fault its pages in, twice.
func (b Batch) Reserve(byteCount int) {
	const minReservedBytes = 32 << 10
	if data := b.batch.Repr(); byteCount >= max(minReservedBytes, cap(data)) {
		_ = b.batch.SetRepr(append(make([]byte, 0, len(data)+byteCount), data...)) // a batch's own encoding is valid
	}
}
