package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// This file gets and serves content for other nodes. A digest is no credential: content passes only as that of a document that has or had it.

// CanDownloadForClient tells whether DownloadForClient has a server to ask.
func (h *Handle) CanDownloadForClient() bool { return h.database.onDemand.source.Load() != nil }

// DownloadForClient gets from other nodes the content that the peer of h refers to in id and has left upstream.
// claimedChannel is MergeResult.ClaimedChannel. It returns ErrAbsentInFleet once they have all answered that they lack it.
func (h *Handle) DownloadForClient(ctx context.Context, id string, attachment revtree.Attachment, claimedChannel string) error {
	d, request := h.database, AttachmentRequest{ID: id, Attachment: attachment}
	downloader, asksServers := d.newRelayHandle(id), true
	if err := d.reinstateRetainedObject(id, attachment.SHA256); err != nil {
		return err
	}
	if err := d.readLocked(id, func(r *reader, pointer *layout.Header) error {
		isReader, err := h.hasBeenReadable(pointer)
		if isMissing, _ := r.hasMissingMarker(attachment.SHA256, id); isMissing && isReader {
			return ErrContentMissing // The search goes on, and a further edit need not wait for it.
		}
		if isReader || err != nil || h.access.ReadAll {
			return err
		}
		// The upstream verifies the claim, so the result proves nothing for another credential.
		request.Channel, downloader = claimedChannel, h.newClaimHandle(id)
		asksServers = claimedChannel != ""
		return nil
	}); err != nil {
		return err
	}
	err := downloader.downloadFromFleet(ctx, request, asksServers)
	if !asksServers && errors.Is(err, ErrAbsentOnServer) {
		return ErrAbsenceUnconfirmed // No other node may be asked for this credential. One that has the content for id supplies it later.
	}
	return err
}

// selectReadChannel returns the first of channels that h reads, or "".
func (h *Handle) selectReadChannel(channels []string) string {
	for _, channel := range channels {
		if h.read.Contains([]byte(channel)) {
			return strings.Clone(channel)
		}
	}
	return ""
}

// downloadFromFleet asks the clients and, with asksServers, the upstreams or peers. Without it, the verdict is ErrAbsentOnServer.
func (h *Handle) downloadFromFleet(ctx context.Context, request AttachmentRequest, asksServers bool) error {
	d, err := h.database, ErrAbsentOnServer
	if h.hasSentBlob(request.Attachment.SHA256) && !d.blobs.IsAbsent(request.Attachment.SHA256) {
		return nil
	}
	if asksServers && (h.CanDownloadForClient() || !d.isHub()) {
		if err = h.downloadFromSource(ctx, request); err == nil || ctx.Err() != nil || errors.Is(err, ErrDiskFull) {
			return err
		}
	}
	if delay := d.onDemand.searches.renewAfterIdleTime(SoughtAttachment{request.ID, request.Attachment.SHA256, request.Attachment.Length}); delay > 0 && notify.Sleep(ctx, delay) {
		return h.downloadFromFleet(ctx, request, asksServers)
	}
	hasSearchFailed, searchError := d.searchClients(request.ID, request.Attachment)
	switch {
	case searchError != nil || !errors.Is(err, ErrAbsentOnServer) && !errors.Is(err, ErrAbsentInFleet):
		return cmp.Or(searchError, err)
	case !hasSearchFailed:
		return fmt.Errorf("%w: %w", ErrNotDownloaded, errSearchInProgress)
	case asksServers && !d.isHub() && !errors.Is(err, ErrAbsentInFleet):
		return fmt.Errorf("%w: %w", ErrNotFound, ErrAbsenceUnconfirmed)
	case asksServers:
		return fmt.Errorf("%w: %w", ErrNotFound, ErrAbsentInFleet)
	}
	return fmt.Errorf("%w: %w", ErrNotFound, ErrAbsentOnServer)
}

// newRelayHandle returns a handle whose completed download proves that id has or had the content, and nothing
// about another document. It has no grants, so it asks an upstream even if the file is here.
func (d *Database) newRelayHandle(id string) *Handle {
	return d.WithAccess(Access{Name: "\x00relayed " + id})
}

// newClaimHandle is newRelayHandle for a download that also proves h to have been a reader of id.
func (h *Handle) newClaimHandle(id string) *Handle {
	return h.database.WithAccess(Access{Name: "\x00claimed " + string(layout.AppendField(nil, id)) + h.getNamespace()})
}

// hasBeenReadable reports whether the document has ever had a channel that h reads, or that a former grant did.
func (h *Handle) hasBeenReadable(pointer *layout.Header) (bool, error) {
	if !pointer.Exists() || h.read.MeetsHistory(pointer.Channels) || h.listFormerAccess == nil {
		return pointer.Exists() && h.read.MeetsHistory(pointer.Channels), nil
	}
	former, err := h.listFormerAccess()
	return slices.ContainsFunc(former, func(access Access) bool {
		return layout.NewChannelSet(access.Read, access.ReadAll).MeetsHistory(pointer.Channels)
	}), err
}

// isOwnBlob reports whether the document has, retains or has been shown to have had the content.
func (t *transaction) isOwnBlob(c *change, sha [32]byte) (bool, error) {
	if c.blobs.previous[sha] > 0 {
		if isMissing, err := t.reader.hasMissingMarker(sha, c.id); !isMissing {
			return err == nil, err
		}
	}
	if t.database.newRelayHandle(c.id).hasSentBlob(sha) {
		return true, nil
	}
	return t.reader.isRetainedFor(sha, c.id)
}

// mayReadContent is the access rule of ServeOnDemand. Unless channel is "", only that grant of h counts.
func (h *Handle) mayReadContent(r *reader, pointer *layout.Header, id string, sha [32]byte, channel string) (bool, error) {
	scope := h.read
	if channel != "" {
		scope = layout.NewChannelSet([]string{channel}, false).Intersect(h.read)
	}
	isAllowed := h.canRead(pointer) && scope.MeetsCurrentChannels(pointer.Channels)
	if !isAllowed && pointer.Exists() && scope.MeetsHistory(pointer.Channels) && (h.access.Tier == TierDepot || h.isTrusted()) {
		if isAllowed = h.access.ReadAll && channel == ""; !isAllowed {
			return r.wasReadableWith(sha, id, scope)
		}
	}
	return isAllowed, nil
}

// ServeOnDemand opens content that the readable document has, or has had and this server retains. It asks its clients for
// content that it lacks, and with mayForward other servers. A depot, which forwards edits, may also name a document that it can
// no longer read, but only for content that the document had until then.
func (h *Handle) ServeOnDemand(ctx context.Context, request AttachmentRequest, mayForward bool) (*blob.Reader, error) {
	d, id, sha := h.database, request.ID, request.Attachment.SHA256
	defer d.blobs.Protect(sha)()
	var isRetained bool
	if err := d.readLocked(id, func(r *reader, pointer *layout.Header) error {
		isAllowed, err := h.mayReadContent(r, pointer, id, sha, request.Channel)
		if !pointer.Exists() && h.access.IsFull() && request.Channel == "" { // A peer or an export copies all that ListRetentions lists.
			isAllowed, err = r.isRetainedFor(sha, id)
		}
		if !isAllowed {
			return cmp.Or(err, fmt.Errorf("%w: %w", ErrNotFound, ErrAbsentOnServer))
		}
		isRetained, err = r.isRetainedFor(sha, id)
		return err
	}); err != nil {
		return nil, err
	}
	if isRetained {
		if content, err := d.openBlob(sha); !blob.IsLost(err) {
			return content, err
		}
	}
	if request.RechecksMarker && d.IsContentMissing(id, sha) {
		const recheckTimeout = 3 * time.Second // A longer download goes on, for the next request.
		recheckContext, cancel := context.WithTimeout(ctx, recheckTimeout)
		defer cancel()
		if content, err := d.WithAccess(FullAccess).WithHidden().fetchMissingContent(recheckContext, id, sha); err == nil {
			return content, nil
		}
	}
	// A missing marker is a verdict at once. RecoverMissingContent asks the other servers, which may be unreachable.
	if d.IsContentMissing(id, sha) && mayForward {
		return nil, fmt.Errorf("%w: %w", ErrNotFound, ErrAbsentInFleet)
	} else if d.IsContentMissing(id, sha) {
		return nil, fmt.Errorf("%w: %w", ErrNotFound, ErrAbsentOnServer)
	}
	content, err := d.WithAccess(FullAccess).WithHidden().FetchAttachment(ctx, id, sha)
	if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrCorruption) && !errors.Is(err, ErrAbsentInFleet) && !errors.Is(err, ErrAbsentOnServer) {
		return content, err
	}
	// This node's state of id is older or newer than the client's, which may relay the answer as proof.
	downloader := d.newRelayHandle(id)
	if err := downloader.downloadFromFleet(ctx, AttachmentRequest{ID: id, Attachment: request.Attachment}, mayForward); err != nil {
		return nil, err
	}
	defer downloader.ReleaseDownload(id, request.Attachment)
	if err := d.clearMissingMarker(id, sha); err != nil {
		return nil, err
	}
	return d.openBlob(sha)
}
