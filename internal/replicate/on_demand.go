package replicate

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/portmere/coppice/internal/store"
)

// The texts of these errors, and that of store.ErrNotDownloaded, travel in Chunk.Failure.
var (
	// ErrAttachmentsPaused reports a transfer that Options.AreAttachmentsPaused prevents.
	ErrAttachmentsPaused   = errors.New("attachment transfers are paused")
	errUpstreamUnreachable = errors.New("the server holds attachments on demand, and no upstream has supplied this one")
)

const (
	reasonSeekingContent = "the sender has not downloaded it, and the receiver is still asking other nodes for the content of"
)

// LacksContent tells whether the receiver has deferred the document for content that another server may have.
func (s Deferral) LacksContent() bool {
	return strings.Contains(removeQuotedText(s.Reason), reasonSeekingContent)
}

// IsPending tells that the document waits for its transfer, free space, the end of a pause or a search, and is not refused.
func (s Deferral) IsPending() bool {
	return s.IsInTransfer() || s.NeedsSpace() || strings.HasSuffix(removeQuotedText(s.Reason), ErrAttachmentsPaused.Error()) || strings.Contains(removeQuotedText(s.Reason), reasonSeekingContent)
}

func (s *session) areAttachmentsPaused() bool {
	return s.options.AreAttachmentsPaused != nil && s.options.AreAttachmentsPaused()
}

// convertChunkFailure returns a senderError, unless an immediate retry would fail in the same way.
func convertChunkFailure(reason string) error {
	for _, err := range []error{ErrAttachmentsPaused, errUpstreamUnreachable, store.ErrNotDownloaded, store.ErrContentMissing} {
		if reason == err.Error() {
			return err
		}
	}
	return &senderError{reason}
}

// replaceUndownloadedContent handles a sender that has left the attachment of f to its upstreams. It
// reports whether the fetch continues, with a download from this node's own servers.
func (q *fetchQueue) replaceUndownloadedContent(ctx context.Context, f *fetch) bool {
	handle, d := q.options.Handle, f.download
	failure := fmt.Errorf("%s %.200q", reasonSeekingContent, f.attachment.Name)
	switch {
	case d.sought != nil:
		return false
	case f.attachment.Length == 0:
		f.failure = nil // The upload is complete.
		return false
	case q.hasUpstreamPeer():
		f.failure = failure
		return false
	}
	_ = f.upload.Close()
	q.startBackgroundFetch(ctx, f, func() error {
		err := handle.DownloadForClient(ctx, d.id, f.attachment, d.claimedChannel)
		if err == nil || errors.Is(err, store.ErrAbsentInFleet) {
			return err
		}
		return failure // The cause names this node's upstreams.
	})
	return true
}
