package store

import (
	"fmt"
)

// ErrSealed reports a write to a database that Seal has closed for writes. Nothing was stored.
var ErrSealed = fmt.Errorf("%w: the shard is moving to another hub", ErrUnavailable)

// Seal makes every later change of a document, local ones included, fail with ErrSealed, until Unseal or until the store reopens.
// Once it has returned nil, DurableSequence is final.
func (d *Database) Seal() error {
	unlock := d.excludeWrites()
	d.isSealed.Store(true)
	unlock()
	return d.WaitUntilDurable()
}

// excludeWrites takes the lock that each change of a document holds shared, from its check of isSealed on.
func (d *Database) excludeWrites() (unlock func()) { return d.indexes.Lock() }

// Unseal reverses Seal.
func (d *Database) Unseal() { d.isSealed.Store(false) }

// IsSealed reports whether Seal is in force.
func (d *Database) IsSealed() bool { return d.isSealed.Load() }
