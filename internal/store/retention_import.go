package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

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

// CheckRetentionUpload returns ErrForbidden unless h may store retention. A depot may send content for a document that it reads or
// has read, as it could in an edit. It may not name former channels, which grant access.
func (h *Handle) CheckRetentionUpload(retention Retention) error {
	if h.trustsLeaves() {
		return nil
	}
	isAllowed := false
	if _, id, hasContent := retention.DecodeContentKey(); hasContent && h.access.Tier == TierDepot {
		if err := h.database.readLocked(id, func(_ *reader, pointer *layout.Header) (err error) {
			isAllowed, err = h.hasBeenReadable(pointer)
			return err
		}); err != nil {
			return err
		}
	}
	if !isAllowed {
		return fmt.Errorf("%w: storing a retained attachment needs full access, or a depot's credential that has read its document", ErrForbidden)
	}
	return nil
}

// ImportRetention is CopyRetention for an exported retention, with its content if it has one.
func (d *Database) ImportRetention(ctx context.Context, retention Retention, content io.Reader) error {
	if sha, id, hasContent := retention.DecodeContentKey(); hasContent {
		info, release, err := d.PutBlob(content)
		if err != nil {
			return err
		}
		defer release()
		if info.SHA256 != sha {
			return fmt.Errorf("%w: the retained attachment of %q has the SHA-256 %x, expected %x", ErrInvalidArgument, id, info.SHA256, sha)
		}
	}
	retention.Seconds = min(retention.Seconds, time.Now().Unix())
	if err := d.CopyRetention(ctx, retention); err != nil || d.HasOnDemandNodes() {
		return err
	}
	return d.NoteOnDemandNodes()
}
