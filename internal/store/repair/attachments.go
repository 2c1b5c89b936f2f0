package repair

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// An on-demand node returns a lost document without its attachments. So a server retains what a rebuild
// has taken from a document, as if an edit had removed it.

// UnknownRetentionID replaces the document id in the retention of a file whose references are lost too. It is no valid id, and grants no access.
const UnknownRetentionID = "_unknown"

func isReferenceKey(key []byte) bool {
	return len(key) > layout.KeyPrefixLength && layout.DecodeKind(key) == layout.KindBlob && key[layout.KeyPrefixLength] == layout.SectionReference
}

// retainLostReferences consumes the salvaged reference keys. It must precede compareSalvagedPointers.
func (l *rebuilder) retainLostReferences(d Database, stored *Settings) error {
	prefix := d.GetKeyspace().AppendBlobKey(nil, layout.SectionReference, nil)
	bounds := kv.NewPrefixRange(prefix)
	// The settings record the on-demand nodes, and the metadata an earlier rollback.
	if stored.Name == "" || l.mayHaveLost(d.GetKeyspace(), layout.KindSettings) || l.mayHaveLost(d.GetKeyspace(), layout.KindMetadata) {
		d.RecordRollback()
	}
	err := l.Flush()
	if err == nil && d.RetainsAttachments() {
		err = errors.Join(l.retainLoggedReferences(d), l.Scan(bounds, func(key, _ []byte) error {
			var sha [32]byte
			id := string(key[len(prefix)+copy(sha[:], key[len(prefix):]):])
			value, err := l.GetValue(d.GetKeyspace().AppendKey(nil, layout.KindSalvagedPointer, id))
			if err != nil {
				return err
			}
			salvaged, err := layout.DecodePointer(value)
			if err != nil {
				salvaged = layout.Header{}
			}
			err = d.Read(func(r Reader) error { return l.retainIfLost(r, sha, id, salvaged) })
			return errors.Join(err, l.FlushIfFull(), l.destination.CheckOpen())
		}))
	}
	l.Batch.DeleteRange(bounds.Lower, bounds.Upper)
	return err
}

func (l *rebuilder) retainLoggedReferences(d Database) error {
	return d.ScanReferenceLog(func(sha [32]byte, id string, logged layout.Header) error {
		kept, err := l.getHeader(d.GetKeyspace(), id)
		if err == nil && kept.Sequence < logged.Sequence && !d.IsBlobAbsent(sha) {
			err = d.Read(func(r Reader) error { return l.retainIfLost(r, sha, id, logged) })
		}
		return errors.Join(err, l.FlushIfFull(), l.destination.CheckOpen())
	})
}

// retainIfLost takes the header of a state of id that had the blob. It is zero if that is unknown.
func (l *rebuilder) retainIfLost(r Reader, sha [32]byte, id string, salvaged layout.Header) error {
	space := r.GetKeyspace()
	kept, err := l.getHeader(space, id)
	if err != nil || kept.Exists() && kept.Sequence == salvaged.Sequence {
		return err
	}
	if kept.IsHeld() {
		if state, err := r.LoadState(id, &kept); err != nil || state.CountBlobs()[sha] > 0 {
			return err
		}
	}
	for _, prefix := range []string{layout.UpstreamMarkerPrefix, layout.MissingMarkerPrefix} {
		if hasMarker, err := r.ContainsKey(space.BuildAttachmentKey(prefix, sha, id)); hasMarker || err != nil {
			return err
		}
	}
	seconds := binary.AppendUvarint(nil, uint64(time.Now().Unix()))
	l.Batch.Set(space.BuildAttachmentKey(layout.RetainedPrefix, sha, id), seconds)
	for channel, isCurrent := range salvaged.Channels.All() {
		if isCurrent {
			l.Batch.Set(append(space.BuildFormerChannelPrefix(sha, id), channel...), seconds)
		}
	}
	return nil
}
