package repair

import (
	"errors"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// deleteUnprovenFingerprints deletes the pages of each document that may have lost a descendant of what they list.
// fingerprintSequences is that of wideSalvager.
func (l *rebuilder) deleteUnprovenFingerprints(space layout.Keyspace, damaged DamagedIDs, fingerprintSequences map[string]uint64) error {
	mayHaveUnlistedLoss := l.mayHaveUnlistedLoss(space, damaged)
	return l.Scan(kv.NewPrefixRange(space.AppendPrefix(nil, layout.KindFingerprints)), func(key, value []byte) error {
		suffix := binread.Decoder{Data: key[layout.KeyPrefixLength:]}
		id := string(suffix.ReadField())
		if isPageOlder(value, fingerprintSequences[id]) {
			return nil
		}
		h, err := l.getHeader(space, id)
		// The commit that last extended a page has a later sequence than the page, unless it only pruned.
		if !h.IsHeld() || damaged.mayContain(id) || mayHaveUnlistedLoss && h.Sequence <= layout.DecodePageSequence(value) {
			l.Batch.Delete(key)
		}
		return errors.Join(err, l.FlushIfFull())
	})
}
