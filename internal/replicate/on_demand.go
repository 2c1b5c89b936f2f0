package replicate

import (
	"context"
	"errors"
	"fmt"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A node of release 0.4.0 compares Chunk.Failure with the texts of these errors, and with that of store.ErrNotDownloaded.
var (
	// ErrAttachmentsPaused reports a transfer that Options.AreAttachmentsPaused prevents.
	ErrAttachmentsPaused   = errors.New("attachment transfers are paused")
	errHeldByHub           = errors.New("a hub holds the attachment")
	errUpstreamUnreachable = errors.New("the server holds attachments on demand, and no upstream has supplied this one")
)

var errSeekingContent = errors.New("the sender has not downloaded it, and the receiver is still asking other nodes for the content of")

// chunkErrors lists the errors of a sender with a code. The first match applies.
var chunkErrors = []codedError{
	{protocol.ReasonAttachmentsPaused, ErrAttachmentsPaused},
	{protocol.ReasonHeldByHub, errHeldByHub},
	{protocol.ReasonUpstreamUnreachable, errUpstreamUnreachable},
	{protocol.ReasonContentMissing, store.ErrContentMissing},
	{protocol.ReasonNotDownloaded, store.ErrNotDownloaded},
	{protocol.ReasonContentCorrupt, store.ErrCorruption},
}

func (s *session) areAttachmentsPaused() bool {
	return s.options.AreAttachmentsPaused != nil && s.options.AreAttachmentsPaused()
}

// listsUnuploadedBlobs tells whether the peer is the client of a depot, and may omit content or serve nodes that do.
func (s *session) listsUnuploadedBlobs() bool {
	return !s.isClient && s.local.Role == depotRole && s.hasCapability(protocol.CapabilityVersion6) && (s.peer.HasOnDemandNodes || s.peer.Role == depotRole)
}

// convertChunkFailure returns a senderError, unless an immediate retry would fail in the same way.
func convertChunkFailure(chunk *protocol.Chunk) error {
	for _, candidate := range chunkErrors {
		if chunk.FailureCode == candidate.code && candidate.code != protocol.ReasonContentCorrupt {
			return candidate.cause
		}
	}
	return &senderError{chunk.Failure, chunk.FailureCode == protocol.ReasonContentCorrupt}
}

// replaceUndownloadedContent handles a sender that has left the attachment of f to its upstreams. It
// reports whether the fetch continues, with a download from this node's own servers.
func (q *fetchQueue) replaceUndownloadedContent(ctx context.Context, f *fetch) bool {
	handle, d := q.options.Handle, f.download
	failure := fmt.Errorf("%w %.200q", errSeekingContent, f.attachment.Name)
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

// replaceLostContent lets a depot ask its upstreams for an attachment that is damaged on its client. If they do not supply
// it, the client's failure stands, because its user can still replace the attachment. It reports whether the fetch continues.
func (q *fetchQueue) replaceLostContent(ctx context.Context, f *fetch) bool {
	failure, d := f.failure, f.download
	if !isLostOnSender(failure) || q.isClient || q.local.Role != depotRole || d.sought != nil {
		return false
	}
	_ = f.upload.Close()
	q.startBackgroundFetch(ctx, f, func() error {
		if q.options.Handle.DownloadForClient(ctx, d.id, f.attachment, d.claimedChannel) != nil {
			return failure
		}
		return nil
	})
	return true
}

func isLostOnSender(failure error) bool {
	failed, isSenderError := errors.AsType[*senderError](failure)
	return isSenderError && failed.isCorrupt
}
