package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A Snapshot is one durable state of a store, whose blobs stay on disk while it is read.
type Snapshot interface {
	Scan(bounds kv.Range, visit func(key, value []byte) error) error
	// ListKeyspaces returns those of the databases, in the order of their names.
	ListKeyspaces() []layout.Keyspace
	// SelectDatabase returns nil unless space belongs to a database. The result is valid until the next call.
	SelectDatabase(space layout.Keyspace) Database
}

// A Database is a part of a Snapshot.
type Database interface {
	layout.Reader
	GetName() string
	GetBlobs() *blob.Store
	// BuildPlainRecord verifies the checksum of a record, and returns an equivalent that needs no codebook.
	BuildPlainRecord(value []byte) ([]byte, error)
	// VisitAttachments visits the attachments of every leaf.
	VisitAttachments(ctx context.Context, visit func(*revtree.Attachment)) error
	// ListLostReferences returns the documents that refer to an absent blob. It returns none while the alarm is raised.
	ListLostReferences(sha [32]byte) (ids []string, err error)
}

// Options configure Write.
type Options struct {
	// HoldName, if it is set, makes the backup name the objects of attachments instead of copying them.
	// A hold with that name in Bucket keeps them from deletion before the backup is complete.
	HoldName string
	Bucket   *blob.Bucket
	Logger   *slog.Logger
	// Loss, unless empty, describes unacknowledged damage that may have removed data from the store. It becomes Origin.Loss.
	Loss string
	// CheckCurrent, unless nil, precedes the last item.
	CheckCurrent func() error
}

type writer struct {
	Options
	items   io.Writer
	heldIDs []blob.ObjectID
}

// WriteHeader precedes Write. It needs no snapshot.
func WriteHeader(destination io.Writer) error {
	_, err := io.WriteString(destination, magic)
	return err
}

// Write writes the items of snapshot. After an error the stream has no end, so that Verify and Restore refuse it.
func Write(ctx context.Context, destination io.Writer, snapshot Snapshot, options Options) error {
	encoder, err := zstd.NewWriter(destination, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return err
	}
	w := &writer{Options: options, items: encoder}
	if err := w.writeKeys(snapshot); err != nil {
		return err
	}
	for _, space := range snapshot.ListKeyspaces() {
		d := snapshot.SelectDatabase(space)
		if err := w.writeBlobs(ctx, d); err != nil {
			return fmt.Errorf("database %q: %w", d.GetName(), err)
		}
	}
	if w.CheckCurrent != nil {
		if err := w.CheckCurrent(); err != nil {
			return err
		}
	}
	if w.HoldName != "" {
		if err := w.Bucket.PutHold(ctx, w.HoldName, w.heldIDs); err != nil {
			return err
		}
	}
	if _, err := encoder.Write([]byte{itemEnd}); err != nil {
		return err
	}
	return encoder.Close()
}

func (w *writer) writeKeys(snapshot Snapshot) error {
	item := appendKeyItem(nil, buildTimeKey(), binary.AppendVarint(nil, time.Now().Unix()))
	if w.Loss != "" {
		item = appendKeyItem(item, buildLossKey(), []byte(w.Loss))
	}
	if _, err := w.items.Write(item); err != nil {
		return err
	}
	return snapshot.Scan(kv.Range{}, func(key, value []byte) (err error) {
		switch d, kind := snapshot.SelectDatabase(layout.DecodeKeyspace(key)), layout.DecodeKind(key); {
		case d == nil:
		case kind == layout.KindCodebook || kind == layout.KindCurrentChannels:
			return nil
		case kind == layout.KindMetadata && string(key[layout.KeyPrefixLength:]) == AttestationKeyKey:
			return nil
		case kind == layout.KindRecord:
			if value, err = d.BuildPlainRecord(value); err != nil {
				return fmt.Errorf("record at sequence %d: %w", layout.DecodeKeySequence(key), err)
			}
		}
		item = appendKeyItem(item[:0], key, value)
		_, err = w.items.Write(item)
		return err
	})
}

// AttestationKeyKey is the metadata key of the private key with which release 0.4.0 signed histories. No backup holds it.
const AttestationKeyKey = "link/attestation-key"

func (w *writer) writeBlobs(ctx context.Context, d Database) error {
	lengths := make(map[[32]byte]int64)
	if err := d.VisitAttachments(ctx, func(a *revtree.Attachment) {
		lengths[a.SHA256] = a.Length
		if a.RequiresProof { // No content may have confirmed a.Length.
			if info, release, isPresent := d.GetBlobs().Pin(a.SHA256); isPresent {
				lengths[a.SHA256] = info.Length
				release()
			}
		}
	}); err != nil {
		return err
	}
	if err := w.addRetainedBlobs(ctx, d, lengths); err != nil {
		return err
	}
	for _, sha := range slices.SortedFunc(maps.Keys(lengths), func(a, b [32]byte) int { return bytes.Compare(a[:], b[:]) }) {
		if err := w.writeBlob(d, sha, lengths[sha]); err != nil {
			return fmt.Errorf("attachment %x: %w", sha, err)
		}
	}
	return nil
}

// addRetainedBlobs adds the content that an offline edit may still need. It quarantines each damaged blob, which raises
// the alarm, and then fails. It omits a blob that was absent or quarantined before, since no client is asked for that.
func (w *writer) addRetainedBlobs(ctx context.Context, d Database, lengths map[[32]byte]int64) error {
	blobs := d.GetBlobs()
	prefix := d.GetKeyspace().AppendKey(nil, layout.KindMetadata, layout.RetainedPrefix)
	var damageError error
	err := d.Scan(kv.NewPrefixRange(prefix), func(key, _ []byte) error {
		var sha [32]byte
		copy(sha[:], key[len(prefix):])
		if _, isListed := lengths[sha]; isListed {
			return nil
		}
		if err := blobs.ReinstateObject(sha); err != nil {
			return err
		}
		if reference, err := blobs.FindReference(sha); err == nil && reference != nil && w.HoldName != "" {
			lengths[sha] = reference.Length
		} else if id := string(key[len(prefix)+len(sha):]); blobs.IsAbsent(sha) {
			w.Logger.Warn("the backup lacks a removed attachment that is lost", "database", d.GetName(), "document", id, "sha256", fmt.Sprintf("%x", sha))
		} else if info, err := blobs.VerifyOrRepair(sha); err == nil {
			lengths[sha] = info.Length
		} else if blob.IsLost(err) {
			damageError = fmt.Errorf("a removed attachment of document %q, which an offline edit may need, is lost: %w", id, err)
		} else {
			return err
		}
		return ctx.Err()
	})
	return cmp.Or(err, damageError)
}

func (w *writer) writeBlob(d Database, sha [32]byte, length int64) error {
	blobs, space := d.GetBlobs(), d.GetKeyspace()
	if err := blobs.ReinstateObject(sha); err != nil {
		return err
	}
	for _, prefix := range [...]string{layout.UpstreamMarkerPrefix, layout.MissingMarkerPrefix} {
		if hasMarker, err := layout.ContainsPrefix(d, space.BuildAttachmentKey(prefix, sha, "")); err != nil || hasMarker && blobs.IsAbsent(sha) {
			return err
		}
	}
	if isWritten, err := w.writeAcknowledgedLoss(d, sha, length); isWritten || err != nil {
		return err
	}
	if w.HoldName != "" {
		if reference, err := blobs.FindReference(sha); err != nil {
			return err
		} else if reference != nil {
			w.heldIDs = append(w.heldIDs, reference.ID)
			_, err = w.items.Write(append(binary.AppendUvarint([]byte{itemReference}, uint64(space)), reference.Encode()...))
			return err
		}
	}
	item := append(binary.AppendUvarint([]byte{itemBlob}, uint64(space)), sha[:]...)
	if _, err := w.items.Write(binary.AppendUvarint(item, uint64(length))); err != nil {
		return err
	}
	_, err := blobs.CopyTo(w.items, sha)
	return err
}

// writeAcknowledgedLoss writes missing markers in place of an absent blob, if each of its references is recorded and no alarm is raised.
func (w *writer) writeAcknowledgedLoss(d Database, sha [32]byte, length int64) (isWritten bool, _ error) {
	space := d.GetKeyspace()
	ids, err := d.ListLostReferences(sha)
	if err != nil || len(ids) == 0 {
		return false, err
	}
	var items []byte
	for _, id := range ids {
		if isReported, err := d.ContainsKey(space.BuildAttachmentKey(layout.ReportedLossPrefix, sha, id)); !isReported {
			return false, err
		}
		items = appendKeyItem(items, space.BuildAttachmentKey(layout.MissingMarkerPrefix, sha, id), binary.AppendUvarint(nil, uint64(length)))
	}
	w.Logger.Warn("the backup lacks a lost attachment", "database", d.GetName(), "document", ids[0], "sha256", fmt.Sprintf("%x", sha))
	_, err = w.items.Write(items)
	return true, err
}
