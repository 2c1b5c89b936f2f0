package store

import (
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// NeedsWholeIDs reports whether the paths of this database may reach a stock peer, here or at another server.
// Every replicator stores its checkpoint in a local document.
func (d *Database) NeedsWholeIDs() bool {
	if d.settings.Load().PeerNeedsWholeIDs || d.localWriteCount.Load() != 0 {
		return true
	}
	// Only commitLocalChange adds a local document, and it first sets localWriteCount.
	if d.hadNoLocalDocument.Load() {
		return false
	}
	hasLocalDocument := false
	err := d.read(func(r *reader) error {
		return r.scan(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindLocal)), func(_, _ []byte) error {
			hasLocalDocument = true
			return kv.ErrStopIteration
		})
	})
	if hasLocalDocument || err != nil {
		return true
	}
	d.hadNoLocalDocument.Store(true)
	return false
}

// NotePeerNeedsWholeIDs durably records that NeedsWholeIDs is true on another server, to which a tablet may carry what it has from this one.
func (d *Database) NotePeerNeedsWholeIDs() error {
	if d.settings.Load().PeerNeedsWholeIDs {
		return nil
	}
	return d.updateSettings(func(s *settings) error {
		s.PeerNeedsWholeIDs = true
		return nil
	})
}
