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
