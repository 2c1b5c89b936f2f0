// Package mobile is package coppice in the types that `gomobile bind` accepts, for Android and iOS apps.
// Each method behaves as the one of the same name there. Bodies and selectors are JSON text.
//
// Methods block, so an app calls them off its main thread. Listeners run on threads of this package.
package mobile

import (
	"context"

	"github.com/portmere/coppice"
	_ "github.com/portmere/coppice/mobile/internal/javatext" // keeps unpaired surrogates invalid
)

// DB is one open database. It is safe for concurrent use.
type DB struct{ db *coppice.DB }

// Open opens or creates the named database in directory. A revsLimit of 0 keeps the stored setting.
func Open(directory, name string, revsLimit int) (*DB, error) {
	db, err := coppice.Open(directory, name, coppice.Options{RevsLimit: revsLimit})
	if err != nil {
		return nil, err
	}
	return &DB{db}, nil
}

// Close ends syncing and every watch, and releases the directory.
func (db *DB) Close() error { return db.db.Close() }

// Compact reclaims disk space.
func (db *DB) Compact(cancellation *Cancellation) error {
	return db.db.Compact(cancellation.getContext())
}

// GetDamage describes the alarm that damaged files raise, or returns "".
func (db *DB) GetDamage() string {
	if damage := db.db.Damage(); damage != nil {
		return damage.String()
	}
	return ""
}

// AcknowledgeDamage clears the alarm.
func (db *DB) AcknowledgeDamage() error { return db.db.AcknowledgeDamage() }

// A Cancellation ends the operations that it was given to. An operation also accepts nil.
type Cancellation struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// NewCancellation returns one that is not cancelled.
func NewCancellation() *Cancellation {
	ctx, cancel := context.WithCancel(context.Background())
	return &Cancellation{ctx, cancel}
}

// Cancel makes the operations fail with CodeCancelled. It does not wait for them.
func (c *Cancellation) Cancel() { c.cancel() }

func (c *Cancellation) getContext() context.Context {
	if c == nil {
		return context.Background()
	}
	return c.ctx
}

// A StringList is a list of strings. Where one is an input, nil is the empty list.
type StringList struct{ items []string }

// NewStringList returns an empty list.
func NewStringList() *StringList { return new(StringList) }

// Add appends item, and returns the list.
func (l *StringList) Add(item string) *StringList {
	l.items = append(l.items, item)
	return l
}

// Size returns the number of items.
func (l *StringList) Size() int { return len(l.items) }

// Get returns the item at index.
func (l *StringList) Get(index int) (string, error) { return getItem(l.items, index) }

func (l *StringList) getItems() []string {
	if l == nil {
		return nil
	}
	return l.items
}
