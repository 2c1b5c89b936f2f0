package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A hub retains only what it has seen a document lose. It copies the rest from its peers, so that
// replacing their disks in turn loses nothing.

// A page ends at either limit, because each quarantined object takes a request to the bucket.
const retentionPageSize, retentionPageDuration = 1024, 10 * time.Second

// A Retention is one key of retentionPrefixes, as hubs exchange it.
type Retention struct {
	Key     []byte `json:"key"`
	Seconds int64  `json:"time"`
	// Length is that of the content, for a key of layout.RetainedPrefix.
	Length int64 `json:"length,omitzero"`
	// IsLost tells that the server lacks the content.
	IsLost bool `json:"lost,omitzero"`
}

// ListRetentions returns the next retentions after afterKey, or none at the end.
func (h *Handle) ListRetentions(afterKey []byte) (retentions []Retention, err error) {
	d := h.database
	if !h.access.IsFull() {
		return nil, fmt.Errorf("%w: listing retained attachments needs full access", ErrForbidden)
	}
	startTime, isPageFull := time.Now(), false
	for _, prefix := range retentionPrefixes {
		bounds := kv.NewPrefixRange(d.space.AppendKey(nil, layout.KindMetadata, prefix))
		if strings.HasPrefix(string(afterKey), prefix) {
			bounds.Lower = kv.ComputeSuccessor(d.space.AppendKey(nil, layout.KindMetadata, string(afterKey)))
		} else if string(afterKey) > prefix {
			continue
		}
		if err := d.scanPaged(bounds, func(key, value []byte) error {
			seconds, _ := binary.Uvarint(value)
			retention := Retention{Key: slices.Clone(key[layout.KeyPrefixLength:]), Seconds: int64(seconds)}
			if prefix == layout.RetainedPrefix {
				sha := [32]byte(retention.Key[len(prefix):])
				if err := d.blobs.ReinstateObject(sha); err != nil {
					// The cause is not wrapped, because a 503 for this list tells a peer that the server is recovering.
					return fmt.Errorf("check the retained attachment %x: %s", sha, err.Error())
				}
				length, isPresent := d.findBlobLength(sha)
				retention.Length, retention.IsLost = length, !isPresent
			}
			retentions = append(retentions, retention)
			if isPageFull = len(retentions) == retentionPageSize || time.Since(startTime) > retentionPageDuration; isPageFull {
				return kv.ErrStopIteration
			}
			return nil
		}); err != nil || isPageFull {
			return retentions, err
		}
	}
	return retentions, nil
}

// VisitRetentionPages calls visit with each page of ListRetentions.
func (d *Database) VisitRetentionPages(visit func([]Retention) error) error {
	for afterKey := []byte(nil); ; {
		page, err := d.WithAccess(FullAccess).ListRetentions(afterKey)
		if err != nil || len(page) == 0 {
			return err
		}
		afterKey = page[len(page)-1].Key
		if err := visit(page); err != nil {
			return err
		}
	}
}

// findBlobLength counts a file with an unreadable trailer, such as a truncated one, as absent.
func (d *Database) findBlobLength(sha [32]byte) (length int64, isPresent bool) {
	info, release, isPresent := d.blobs.Pin(sha)
	if isPresent {
		release()
	}
	return info.Length, isPresent
}

// CopyRetention stores a peer's retention, and downloads its content unless that needs the room of other files.
func (d *Database) CopyRetention(ctx context.Context, retention Retention) error {
	var sha [32]byte
	index := slices.IndexFunc(retentionPrefixes, func(prefix string) bool {
		return strings.HasPrefix(string(retention.Key), prefix) && len(retention.Key) > len(prefix)+len(sha)
	})
	if index < 0 || retention.Length < 0 {
		return fmt.Errorf("%w: retention with the key %.100q and the length %d", ErrInvalidArgument, retention.Key, retention.Length)
	}
	if retention.IsLost || time.Since(time.Unix(retention.Seconds, 0)) >= AttachmentRetention {
		return nil
	}
	prefix := retentionPrefixes[index]
	suffix := string(retention.Key[len(prefix)+copy(sha[:], retention.Key[len(prefix):]):])
	id, key := getRetentionID(prefix, suffix), d.space.BuildAttachmentKey(prefix, sha, suffix)
	defer d.blobs.Protect(sha)()
	if _, isPresent := d.findBlobLength(sha); prefix == layout.RetainedPrefix && !isPresent {
		if err := d.engine.store.checkSpace(retention.Length, spaceForDownloadStart); err != nil {
			return err
		}
		content, err := d.downloadAndOpen(ctx, id, revtree.Attachment{SHA256: sha, Length: retention.Length})
		if err != nil {
			return err
		}
		_ = content.Close()
	}
	defer d.locks.unlock(d.locks.lock([]string{id}))
	value, err := d.readDurableValue(key)
	if seconds, _ := binary.Uvarint(value); err != nil || int64(seconds) >= retention.Seconds {
		return err
	}
	return d.commitKeys(func(batch kv.Batch) { batch.Set(key, binary.AppendUvarint(nil, uint64(retention.Seconds))) })
}

// OpenRetainedContent opens the attachment with sha, which ListRetentions has listed. Its document may be absent.
func (d *Database) OpenRetainedContent(sha [32]byte) (*blob.Reader, error) { return d.openBlob(sha) }
