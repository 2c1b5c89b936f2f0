package coppice

import (
	"fmt"

	"github.com/portmere/coppice/internal/store"
)

// Damage is the alarm that damaged files raise. If MayHaveLostData is false, everything was repaired
// from the device's own data. Otherwise the next sync fetches what a server has, and uploads the edits that are left.
type Damage = store.Damage

// DamageEvent is one finding in a [Damage].
type DamageEvent = store.DamageEvent

// ErrInUse reports a directory that another process has open, or this one under any path.
var ErrInUse = store.ErrInUse

// Damage returns the alarm, or nil. It lasts across restarts, until [DB.AcknowledgeDamage].
func (db *DB) Damage() *Damage { return db.node.Store().Damage() }

// AcknowledgeDamage clears the alarm, and deletes the damaged files that a repair has kept.
func (db *DB) AcknowledgeDamage() error { return db.node.Store().AcknowledgeDamage() }

// Repair reads all of a directory that is not open, and repairs it. An open [DB] does the same by
// itself, but finds damage inside a table or an attachment only when it reads that.
// Repair returns the alarm, or nil.
func Repair(directory string, options Options) (*Damage, error) {
	damage, err := store.Repair(store.Options{Directory: directory, Profile: store.ProfileTablet, CacheBytes: options.CacheBytes, Logger: options.Logger})
	if err != nil {
		return nil, fmt.Errorf("repair directory %s: %w", directory, err)
	}
	return damage, nil
}
