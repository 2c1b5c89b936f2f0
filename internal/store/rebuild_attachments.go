package store

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// An on-demand node returns a lost document without its attachments. So a server retains what a rebuild
// has taken from a document, as if an edit had removed it.

// unknownRetentionID replaces the document id in the retention of a file whose references are lost too. It is no valid id, and grants no access.
const unknownRetentionID = "_unknown"

func (d *Database) retainsAttachments() bool {
	return d.mayHaveOnDemandNodes() && d.engine.store.options.Profile != ProfileTablet
}

func isReferenceKey(key []byte) bool {
	return len(key) > layout.KeyPrefixLength && layout.DecodeKind(key) == layout.KindBlob && key[layout.KeyPrefixLength] == sectionReference
}

// retainLostReferences consumes the salvaged reference keys. It must precede compareSalvagedPointers.
func (l *rebuilder) retainLostReferences(d *Database) error {
	prefix := d.space.AppendBlobKey(nil, sectionReference, nil)
	bounds := kv.NewPrefixRange(prefix)
	// The settings record the on-demand nodes, and the metadata an earlier rollback.
	if d.settings.Load().Name == "" || l.mayHaveLost(d.space, layout.KindSettings) || l.mayHaveLost(d.space, layout.KindMetadata) {
		d.addMetadata(l.batch, []MetadataEntry{d.updateRollbackTime()})
	}
	err := l.flush()
	if err == nil && d.retainsAttachments() {
		err = errors.Join(l.retainLoggedReferences(d), l.Scan(bounds, func(key, _ []byte) error {
			var sha [32]byte
			id := string(key[len(prefix)+copy(sha[:], key[len(prefix):]):])
			value, err := l.GetValue(d.space.AppendKey(nil, layout.KindSalvagedPointer, id))
			if err != nil {
				return err
			}
			salvaged, err := layout.DecodePointer(value)
			if err != nil {
				salvaged = layout.Header{}
			}
			err = d.read(func(r *reader) error { return l.retainIfLost(r, sha, id, salvaged) })
			return errors.Join(err, l.flushIfFull(), l.store.closing.Err())
		}))
	}
	l.batch.DeleteRange(bounds.Lower, bounds.Upper)
	return err
}

func (l *rebuilder) retainLoggedReferences(d *Database) error {
	return d.scanReferenceLog(func(sha [32]byte, id string, logged layout.Header) error {
		kept, err := l.getHeader(d.space, id)
		if err == nil && kept.Sequence < logged.Sequence && !d.blobs.IsAbsent(sha) {
			err = d.read(func(r *reader) error { return l.retainIfLost(r, sha, id, logged) })
		}
		return errors.Join(err, l.flushIfFull(), l.store.closing.Err())
	})
}

// retainIfLost takes the header of a state of id that had the blob. It is zero if that is unknown.
func (l *rebuilder) retainIfLost(r *reader, sha [32]byte, id string, salvaged layout.Header) error {
	d := r.database
	kept, err := l.getHeader(d.space, id)
	if err != nil || kept.Exists() && kept.Sequence == salvaged.Sequence {
		return err
	}
	if kept.IsHeld() {
		if state, err := r.loadPrivateState(id, &kept); err != nil || state.CountBlobs()[sha] > 0 {
			return err
		}
	}
	for _, prefix := range []string{upstreamMarkerPrefix, missingMarkerPrefix} {
		if hasMarker, err := r.containsKey(d.buildAttachmentKey(prefix, sha, id)); hasMarker || err != nil {
			return err
		}
	}
	seconds := binary.AppendUvarint(nil, uint64(time.Now().Unix()))
	l.batch.Set(d.buildAttachmentKey(retainedPrefix, sha, id), seconds)
	for channel, isCurrent := range salvaged.Channels.All() {
		if isCurrent {
			l.batch.Set(append(d.buildFormerChannelPrefix(sha, id), channel...), seconds)
		}
	}
	return nil
}
