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
	// ErrAttachmentsPaused reports a transfer that ClientOptions.AreAttachmentsPaused prevents.
	ErrAttachmentsPaused   = errors.New("attachment transfers are paused")
	errUpstreamUnreachable = errors.New("the server holds attachments on demand, and no upstream has supplied this one")
)

const reasonNoContent = "neither the sender nor the receiver has the content of"

// LacksContent tells whether the receiver has refused the document for content that another server may have.
func (s Deferral) LacksContent() bool { return strings.Contains(s.Reason, reasonNoContent) }

func (s *session) areAttachmentsPaused() bool {
	return s.options.AreAttachmentsPaused != nil && s.options.AreAttachmentsPaused()
}

// convertChunkFailure returns a senderError, unless an immediate retry would fail in the same way.
func convertChunkFailure(reason string) error {
	for _, err := range []error{ErrAttachmentsPaused, errUpstreamUnreachable, store.ErrNotDownloaded} {
		if reason == err.Error() {
			return err
		}
	}
	return &senderError{reason}
}

// replaceUndownloadedContent handles a sender that has left the attachment of f to its upstreams. It
// reports whether the fetch continues, with a download from this node's own servers.
func (q *fetchQueue) replaceUndownloadedContent(ctx context.Context, f *fetch) bool {
	handle, id := q.options.Handle, f.download.id
	failure := fmt.Errorf("%s %.200q", reasonNoContent, f.attachment.Name)
	if q.hasUpstreamPeer() || !handle.CanDownloadForClient() {
		f.failure = failure
		return false
	}
	_ = f.upload.Close()
	q.startBackgroundFetch(ctx, f, func() error {
		if handle.DownloadForClient(ctx, id, f.attachment) != nil {
			return failure
		}
		return nil
	})
	return true
}
