package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// DecodeContentKey returns the blob and the document of r, unless r has no content.
func (r Retention) DecodeContentKey() (sha [32]byte, id string, hasContent bool) {
	suffix, hasPrefix := bytes.CutPrefix(r.Key, []byte(layout.RetainedPrefix))
	if !hasPrefix || len(suffix) <= len(sha) {
		return sha, "", false
	}
	return [32]byte(suffix), string(suffix[len(sha):]), true
}

// A retentionKey is a decoded Retention.Key. channel is set only for layout.FormerChannelPrefix.
type retentionKey struct {
	sha        [32]byte
	id         string
	channel    []byte
	hasContent bool
}

func (r Retention) decodeKey() (key retentionKey, err error) {
	if key.sha, key.id, key.hasContent = r.DecodeContentKey(); key.hasContent {
		return key, nil
	}
	if suffix, hasPrefix := bytes.CutPrefix(r.Key, []byte(layout.FormerChannelPrefix)); hasPrefix && len(suffix) > len(key.sha) {
		decoder := binread.Decoder{Data: suffix[len(key.sha):]}
		key.sha, key.id = [32]byte(suffix), string(decoder.ReadField())
		if key.channel = decoder.Data; key.id != "" {
			return key, nil
		}
	}
	return key, fmt.Errorf("%w: retention with the key %.100q", ErrInvalidArgument, r.Key)
}

// DecodeSHA256 returns the blob of r, which ListRetentions has listed.
func (r Retention) DecodeSHA256() [32]byte {
	key, _ := r.decodeKey()
	return key.sha
}

// checkRetentionSender refuses every credential but those of servers and admins.
func (h *Handle) checkRetentionSender() error {
	if !h.trustsLeaves() && h.access.Tier != TierDepot {
		return fmt.Errorf("%w: storing a retained attachment needs a server's or an admin's credential", ErrForbidden)
	}
	return nil
}

// checkRetentionWrite lets a depot store a retention for a document that it may edit, and name only a former channel that it reads.
func (h *Handle) checkRetentionWrite(key retentionKey, pointer *layout.Header) error {
	if !key.hasContent && !h.read.Contains(key.channel) {
		return fmt.Errorf("%w: no read grant for channel %.200q", ErrForbidden, key.channel)
	}
	return h.checkWriteRules(key.id, pointer, nil)
}

// MatchRetentions returns the retentions of page that need ImportRetention, and stores the others if they are later than those of the
// database. It looks only at this server's keys and files: the result of a search is not kept.
func (h *Handle) MatchRetentions(ctx context.Context, page []Retention) (missing []Retention, err error) {
	if err := h.checkRetentionSender(); err != nil {
		return nil, err
	}
	const concurrency = 64 // Concurrent commits share an fsync.
	isMatched := make([]bool, len(page))
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index, retention := range page {
		group.Go(func() (err error) {
			isMatched[index], err = h.matchRetention(ctx, retention)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, retention := range page {
		if !isMatched[index] {
			missing = append(missing, retention)
		}
	}
	return missing, h.database.WaitUntilDurable()
}

func (h *Handle) matchRetention(ctx context.Context, retention Retention) (isMatched bool, err error) {
	key, err := retention.decodeKey()
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return false, err
	}
	d, needsWrite := h.database, false
	defer d.blobs.Protect(key.sha)()
	_, isPresent := d.findBlobLength(key.sha)
	if err := d.readLocked(key.id, func(r *reader, pointer *layout.Header) error {
		hasKey, keyError := r.containsKey(d.space.AppendKey(nil, layout.KindMetadata, string(retention.Key)))
		isRetained, retentionError := r.isRetainedFor(key.sha, key.id)
		isReferenced, referenceError := r.containsKey(buildReferenceKey(d.space, key.sha, key.id))
		isMissing, markerError := r.hasMissingMarker(key.sha, key.id)
		isReadable, accessError := h.mayReadContent(r, pointer, key.id, key.sha, "")
		// A digest is no credential, so only content that h could download needs no upload.
		isMatched = isPresent && !isMissing && (isRetained || isReferenced) && (isReadable || h.trustsLeaves())
		if !key.hasContent {
			isMatched = isMatched || h.trustsLeaves() || hasKey && h.read.Contains(key.channel)
		}
		// Content that the document still has is retained from its removal on.
		needsWrite = isMatched && (hasKey || !key.hasContent) && h.checkRetentionWrite(key, pointer) == nil
		return errors.Join(keyError, retentionError, referenceError, markerError, accessError)
	}); err != nil || !needsWrite {
		return isMatched, err
	}
	return true, d.storeSentRetention(ctx, retention)
}

// ImportRetention durably stores a retention of an export or of another server. content is that of its attachment.
// For a former channel, it only proves that a depot has what that channel's readers may then download.
func (h *Handle) ImportRetention(ctx context.Context, retention Retention, content io.Reader) error {
	d := h.database
	key, err := h.checkRetentionImport(retention)
	if err != nil {
		return err
	}
	sha := key.sha
	if key.hasContent {
		info, release, err := d.PutBlob(content)
		if err != nil {
			return err
		}
		defer release()
		sha = info.SHA256
	} else if !h.trustsLeaves() {
		hash := sha256.New()
		if _, err := io.Copy(hash, content); err != nil {
			return err
		}
		hash.Sum(sha[:0])
	}
	if sha != key.sha {
		return fmt.Errorf("%w: the retained attachment of %q has the SHA-256 %x, expected %x", ErrInvalidArgument, key.id, sha, key.sha)
	}
	return d.finishRetentionImport(ctx, retention, key)
}

// ImportRetentionPart is ImportRetention for content of length bytes that may take several calls. It appends part if offset
// is the number of bytes that h has sent so far, and returns the new number. Once that is length, the retention is stored.
func (h *Handle) ImportRetentionPart(ctx context.Context, retention Retention, length, offset int64, part io.Reader) (sentBytes int64, err error) {
	key, err := h.checkRetentionImport(retention)
	if err != nil {
		return 0, err
	}
	// The lease is not that of the document, whose merges would end it.
	leaseID, attachment := string(retention.Key), revtree.Attachment{SHA256: key.sha, Length: length, RequiresProof: true}
	upload, err := h.ResumeDownload(leaseID, attachment)
	if busy, isBusy := errors.AsType[*blob.BusyError](err); isBusy {
		busy.Holder.Interrupt() // The server may not have noticed yet that an earlier request has broken.
		upload, err = h.ResumeDownload(leaseID, attachment)
	}
	if err != nil {
		return 0, err
	}
	defer h.database.blobs.Protect(key.sha)()
	if upload != nil {
		defer upload.Close()
		upload.AllowInterrupt(func() {})
		if upload.Offset() == offset {
			_, err = io.Copy(upload, part)
		}
		if err != nil || upload.Offset() < length {
			return upload.Offset(), err
		}
		release, err := upload.Commit()
		if errors.Is(err, blob.ErrDigestMismatch) {
			return 0, fmt.Errorf("%w: the retained attachment of %q: %w", ErrInvalidArgument, key.id, err)
		} else if err != nil {
			return 0, err
		}
		release()
	}
	defer h.ReleaseDownloads(leaseID)
	return length, h.database.finishRetentionImport(ctx, retention, key)
}

func (h *Handle) checkRetentionImport(retention Retention) (retentionKey, error) {
	key, err := retention.decodeKey()
	if err := cmp.Or(h.checkRetentionSender(), err); err != nil {
		return key, err
	}
	return key, h.database.readLocked(key.id, func(_ *reader, pointer *layout.Header) error { return h.checkRetentionWrite(key, pointer) })
}

// finishRetentionImport follows the verification of the content.
func (d *Database) finishRetentionImport(ctx context.Context, retention Retention, key retentionKey) error {
	err := d.storeSentRetention(ctx, retention)
	if err == nil && key.hasContent {
		err = d.clearMissingMarker(key.id, key.sha)
	}
	return cmp.Or(err, d.WaitUntilDurable())
}

// storeSentRetention is CopyRetention for content that is here, from a sender whose clock may be ahead.
func (d *Database) storeSentRetention(ctx context.Context, retention Retention) error {
	return d.CopyRetention(ctx, Retention{Key: retention.Key, Seconds: min(retention.Seconds, time.Now().Unix())})
}
