package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A tablet or depot may hold a leaf without the content of an attachment. The reference then has an
// upstream marker, which commits with the merge, or is durable before an eviction, and is deleted with
// the reference. An absent file without a marker is lost. A hub has no markers. See journal/on-demand-attachments.md.
//
// These keys are metadata, because a repair drops the blob index.
const (
	upstreamMarkerPrefix = "attachments/upstream/" // SHA-256, id -> length
	retainedPrefix       = "attachments/retained/" // SHA-256, id -> Unix time
	pinPrefix            = "attachments/pin/"      // id with its length, name -> 1
)

// ErrNotDownloaded reports an attachment that is intact on an upstream, as far as this node knows, and is not here.
var ErrNotDownloaded = errors.New("the attachment is not downloaded")

// An AttachmentSource completes handle.ResumeDownload(id, attachment) with content from an upstream or a peer.
type AttachmentSource func(ctx context.Context, handle *Handle, id string, attachment revtree.Attachment) error

// onDemandState is the part of a Database that concerns attachments on demand.
type onDemandState struct {
	source atomic.Pointer[AttachmentSource]
	// pinSemaphore keeps a pin from being added during an eviction. It is taken before every other lock.
	pinSemaphore chan struct{}
	uses         useTimes
}

// SetAttachmentSource takes nil for a database without a link.
func (d *Database) SetAttachmentSource(source AttachmentSource) {
	if source == nil {
		d.onDemand.source.Store(nil)
	} else {
		d.onDemand.source.Store(&source)
	}
}

func (d *Database) isHub() bool { return d.engine.store.options.Profile == ProfileServer }

func (d *Database) buildAttachmentKey(prefix string, sha [32]byte, id string) []byte {
	return append(append(d.space.AppendKey(nil, layout.KindMetadata, prefix), sha[:]...), id...)
}

// scanAttachmentKeys is scanPaged for the keys of buildAttachmentKey.
func (d *Database) scanAttachmentKeys(prefix string, visit func(sha [32]byte, id string, number int64) error) error {
	return d.ScanMetadata(prefix, func(key string, value []byte) error {
		var sha [32]byte
		suffix := key[len(prefix):]
		number, _ := binary.Uvarint(value)
		id := suffix[copy(sha[:], suffix):]
		return visit(sha, id, int64(number))
	})
}

// containsPrefix reports whether any key starts with prefix.
func (r *reader) containsPrefix(prefix []byte) (exists bool, err error) {
	err = r.scan(kv.NewPrefixRange(prefix), func(_, _ []byte) error {
		exists = true
		return kv.ErrStopIteration
	})
	return exists, err
}

// readUpstreamMarker returns the length of the content, or -1 without a marker.
func (r *reader) readUpstreamMarker(sha [32]byte, id string) (int64, error) {
	value, err := r.readValue(r.database.buildAttachmentKey(upstreamMarkerPrefix, sha, id))
	if length, size := binary.Uvarint(value); size > 0 {
		return int64(length), err
	}
	return -1, err
}

func (d *Database) findUpstreamMarker(sha [32]byte, id string) (length int64, err error) {
	err = d.read(func(r *reader) (err error) {
		length, err = r.readUpstreamMarker(sha, id)
		return err
	})
	return length, err
}

func (t *transaction) setUpstreamMarker(id string, attachment *revtree.Attachment) {
	t.batch.Set(t.database.buildAttachmentKey(upstreamMarkerPrefix, attachment.SHA256, id), binary.AppendUvarint(nil, uint64(attachment.Length)))
}

// isLeftUpstream reports whether id refers to attachment without needing its file.
func (r *reader) isLeftUpstream(id string, attachment *revtree.Attachment) (bool, error) {
	length, err := r.readUpstreamMarker(attachment.SHA256, id)
	return length == attachment.Length && r.database.blobs.IsAbsent(attachment.SHA256), err
}

// HasUpstreamAttachments reports whether the database may lack content that it has left to its upstreams.
func (d *Database) HasUpstreamAttachments() (exists bool, err error) {
	err = d.read(func(r *reader) (err error) {
		exists, err = r.containsPrefix(d.space.AppendKey(nil, layout.KindMetadata, upstreamMarkerPrefix))
		return err
	})
	return exists, err
}

// IsAttachmentRemote reports whether reading the blob may wait for another server.
func (h *Handle) IsAttachmentRemote(sha [32]byte) bool {
	d := h.database
	return d.blobs.HasBucket() || !d.isHub() && h.CanDownloadForClient() && d.blobs.IsAbsent(sha)
}

// FetchAttachment is OpenAttachment, and first downloads content that is left upstream. An error of
// that download is wrapped in ErrNotDownloaded. The caller must hold no document's lock.
func (h *Handle) FetchAttachment(ctx context.Context, id string, sha [32]byte) (*blob.Reader, error) {
	d := h.database
	defer d.blobs.Protect(sha)()
	if content, err := h.OpenAttachment(id, sha); !errors.Is(err, ErrNotDownloaded) {
		return content, err
	}
	length, err := d.findUpstreamMarker(sha, id)
	if err != nil {
		return nil, err
	}
	if length >= 0 {
		// A name of its own keeps a merge from discarding the partial file.
		downloader, attachment := d.WithAccess(Access{Name: "\x00on demand", ReadAll: true}), revtree.Attachment{SHA256: sha, Length: length}
		if err := downloader.downloadFromSource(ctx, id, attachment); err != nil {
			return nil, err
		}
		defer downloader.ReleaseDownload(id, attachment)
	}
	return h.OpenAttachment(id, sha)
}

// FetchViewedAttachment is FetchAttachment for a blob that the caller has seen in id and has pinned. It
// also opens one that id has lost since.
func (h *Handle) FetchViewedAttachment(ctx context.Context, id string, sha [32]byte) (*blob.Reader, error) {
	h.database.onDemand.uses.recordUse(sha)
	if content, err := h.database.blobs.Open(sha); err == nil || errors.Is(err, blob.ErrUnavailable) {
		return content, err
	}
	return h.FetchAttachment(ctx, id, sha) // It also reports corruption.
}

func (h *Handle) downloadFromSource(ctx context.Context, id string, attachment revtree.Attachment) error {
	source := h.database.onDemand.source.Load()
	if source == nil {
		return fmt.Errorf("%w: the database has no upstream", ErrNotDownloaded)
	}
	if err := (*source)(ctx, h, id, attachment); err != nil {
		return fmt.Errorf("%w: %w", ErrNotDownloaded, err)
	}
	return nil
}

// ReleaseDownload is ReleaseDownloads for one attachment.
func (h *Handle) ReleaseDownload(id string, attachment revtree.Attachment) {
	released := h.buildDownloadKey(id, &attachment)
	h.releaseDownloads(id, func(key leaseKey, _ lease) bool { return key == released })
}

// CanDownloadForClient tells whether DownloadForClient has a server to ask.
func (h *Handle) CanDownloadForClient() bool { return h.database.onDemand.source.Load() != nil }

// DownloadForClient gets from an upstream the content that the peer of h refers to in id and has left upstream.
// The upstream serves only content that id has or had, and h must have been able to read id.
func (h *Handle) DownloadForClient(ctx context.Context, id string, attachment revtree.Attachment) error {
	if err := h.database.readLocked(id, func(_ *reader, pointer *layout.Header) error {
		if isReader, err := h.hasBeenReadable(pointer); !isReader {
			return cmp.Or(err, ErrNotFound)
		}
		return nil
	}); err != nil {
		return err
	}
	return h.database.newRelayHandle(id).downloadFromSource(ctx, id, attachment)
}

// newRelayHandle returns a handle whose completed download proves that id has or had the content, and nothing
// about another document. It has no grants, so it asks an upstream even if the file is here.
func (d *Database) newRelayHandle(id string) *Handle {
	return d.WithAccess(Access{Name: "\x00relayed " + id})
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

// ServeOnDemand opens content that the readable document id has, or has had and this server retains. With mayForward it asks
// other servers for content that its own state of id lacks. A depot may also name a document that it can no longer read, because it forwards edits of those.
func (h *Handle) ServeOnDemand(ctx context.Context, id string, attachment revtree.Attachment, mayForward bool) (*blob.Reader, error) {
	d, sha := h.database, attachment.SHA256
	defer d.blobs.Protect(sha)()
	var isReferenced, isRetained bool
	if err := d.readLocked(id, func(r *reader, pointer *layout.Header) (err error) {
		if !h.canRead(pointer) && (!pointer.Exists() || !h.read.MeetsHistory(pointer.Channels) || h.access.Tier != TierDepot && !h.isTrusted()) {
			return ErrNotFound
		}
		if isReferenced, err = r.containsKey(buildReferenceKey(d.space, sha, id)); err == nil {
			isRetained, err = r.isRetainedFor(sha, id)
		}
		return err
	}); err != nil {
		return nil, err
	}
	if isRetained && !isReferenced {
		if content, err := d.blobs.Open(sha); !errors.Is(err, blob.ErrNotFound) && !errors.Is(err, blob.ErrCorruption) {
			return content, err
		}
	}
	content, err := d.WithAccess(FullAccess).WithHidden().FetchAttachment(ctx, id, sha)
	if !errors.Is(err, ErrNotFound) || !mayForward || !h.CanDownloadForClient() {
		return content, err
	}
	// This node's state of id is older or newer than the client's, which may relay the answer as proof.
	downloader := d.newRelayHandle(id)
	if err := downloader.downloadFromSource(ctx, id, attachment); err != nil {
		return nil, err
	}
	defer downloader.ReleaseDownload(id, attachment)
	return d.blobs.Open(sha)
}

// A MissingAttachment is content that a document refers to and that is to be downloaded.
type MissingAttachment struct {
	ID     string
	SHA256 [32]byte
}

// ListMissingAttachments returns the pinned attachments that are not downloaded or, with includesUnpinned, all of them.
func (d *Database) ListMissingAttachments(includesUnpinned bool) (missing []MissingAttachment, err error) {
	addIfAbsent := func(sha [32]byte, id string) {
		if d.blobs.IsAbsent(sha) {
			missing = append(missing, MissingAttachment{id, sha})
		}
	}
	if !includesUnpinned {
		err = d.visitPinnedBlobs(addIfAbsent)
		return missing, err
	}
	err = d.scanAttachmentKeys(upstreamMarkerPrefix, func(sha [32]byte, id string, _ int64) error {
		addIfAbsent(sha, id)
		return nil
	})
	return missing, err
}

// ClearUpstreamMarkers ends the on-demand mode for each attachment that is downloaded or no longer referenced.
// No eviction may be running.
func (d *Database) ClearUpstreamMarkers() error {
	return d.scanAttachmentKeys(upstreamMarkerPrefix, func(sha [32]byte, id string, _ int64) error {
		return d.blobIndex.updateReferences(id, func(t *transaction, c *change) error {
			if !d.blobs.IsAbsent(sha) || c.loadError == nil && c.blobs.previous[sha] == 0 {
				t.batch.Delete(d.buildAttachmentKey(upstreamMarkerPrefix, sha, id))
			}
			return nil
		})
	})
}
