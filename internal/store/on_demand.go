package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A tablet or depot may hold a leaf without the content of an attachment. The reference then has an
// upstream marker, which commits with the merge, or is durable before an eviction, and is deleted with
// the reference. An absent file without an upstream or missing marker is lost. A hub has no upstream markers. See journal/on-demand-attachments.md.

// ErrNotDownloaded reports an attachment that is intact on an upstream, as far as this node knows, and is not here.
var ErrNotDownloaded = errors.New("the attachment is not downloaded")

// onDemandOwner names the downloads of opened and pinned attachments. A name of their own keeps a merge from discarding the partial file.
const onDemandOwner = "\x00on demand"

// An AttachmentRequest names content that the document ID has or had.
type AttachmentRequest struct {
	ID         string
	Attachment revtree.Attachment
	// Channel, unless empty, limits the requester's read grants to it.
	Channel string
	// StopsAtVerdict asks no further server after ErrAbsentInFleet.
	StopsAtVerdict bool
	// RechecksMarker makes ServeOnDemand ask the upstreams despite a missing marker. A manual link does not do so in the background.
	RechecksMarker bool
}

// An AttachmentSource completes handle.ResumeDownload for request with content from an upstream or a peer. It returns
// ErrAbsentInFleet if any of them has answered that, and ErrAbsentOnServer if all have.
type AttachmentSource func(ctx context.Context, handle *Handle, request AttachmentRequest) error

// onDemandState is the part of a Database that concerns attachments on demand.
type onDemandState struct {
	source atomic.Pointer[AttachmentSource]
	// pinSemaphore keeps a pin from being added during an eviction. It is taken before every other lock.
	pinSemaphore chan struct{}
	uses         useTimes
	searches     searchTable
	unuploaded   unuploadedSet
	// rollbackSeconds mirrors rollbackTimeKey.
	rollbackSeconds atomic.Int64
	// evictor is nil unless the database is on demand.
	evictor atomic.Pointer[Evictor]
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

// scanAttachmentKeys is scanPaged for the keys of BuildAttachmentKey.
func (d *Database) scanAttachmentKeys(prefix string, visit func(sha [32]byte, id string, number int64) error) error {
	return d.ScanMetadata(prefix, func(key string, value []byte) error {
		var sha [32]byte
		suffix := key[len(prefix):]
		number, _ := binary.Uvarint(value)
		id := suffix[copy(sha[:], suffix):]
		return visit(sha, id, int64(number))
	})
}

// readUpstreamMarker returns the length of the content, or -1 without a marker.
func (r *reader) readUpstreamMarker(sha [32]byte, id string) (int64, error) {
	value, err := r.readValue(r.database.space.BuildAttachmentKey(layout.UpstreamMarkerPrefix, sha, id))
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
	t.batch.Set(t.database.space.BuildAttachmentKey(layout.UpstreamMarkerPrefix, attachment.SHA256, id), binary.AppendUvarint(nil, uint64(attachment.Length)))
}

// isLeftUpstream reports whether id refers to attachment without needing its file.
func (r *reader) isLeftUpstream(id string, attachment *revtree.Attachment) (bool, error) {
	length, err := r.readUpstreamMarker(attachment.SHA256, id)
	isMissing, markerError := r.containsKey(r.database.space.BuildAttachmentKey(layout.MissingMarkerPrefix, attachment.SHA256, id))
	return isMissing || length == attachment.Length && r.database.blobs.IsAbsent(attachment.SHA256), errors.Join(err, markerError)
}

// HasUpstreamAttachments reports whether the database may lack content that it has left to its upstreams.
func (d *Database) HasUpstreamAttachments() (exists bool, err error) {
	err = d.read(func(r *reader) (err error) {
		exists, err = layout.ContainsPrefix(layoutReader{r}, d.space.AppendKey(nil, layout.KindMetadata, layout.UpstreamMarkerPrefix))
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
	if content, err := h.OpenAttachment(id, sha); errors.Is(err, ErrContentMissing) {
		return h.fetchMissingContent(ctx, id, sha)
	} else if !errors.Is(err, ErrNotDownloaded) {
		return d.watchDamage(sha, content, err)
	}
	length, err := d.findUpstreamMarker(sha, id)
	if err != nil {
		return nil, err
	} else if length < 0 {
		content, err := h.OpenAttachment(id, sha) // The document has lost the attachment, or a download has ended.
		return d.watchDamage(sha, content, err)
	}
	content, err := d.downloadAndOpen(ctx, id, revtree.Attachment{SHA256: sha, Length: length})
	if errors.Is(err, ErrAbsentInFleet) {
		return nil, cmp.Or(d.markMissingContent(id, sha), ErrContentMissing)
	}
	return content, err
}

// downloadAndOpen requires that the blob is protected. It does not check that id still refers to it.
func (d *Database) downloadAndOpen(ctx context.Context, id string, attachment revtree.Attachment) (*blob.Reader, error) {
	downloader := d.WithAccess(Access{Name: onDemandOwner, ReadAll: true})
	if err := downloader.downloadFromSource(ctx, AttachmentRequest{ID: id, Attachment: attachment}); err != nil {
		return nil, err
	}
	defer downloader.ReleaseDownload(id, attachment)
	d.onDemand.uses.recordUse(attachment.SHA256)
	content, err := d.openBlob(attachment.SHA256)
	if blob.IsLost(err) {
		return nil, fmt.Errorf("%w: the downloaded file is damaged", ErrNotDownloaded)
	}
	return content, kv.ClassifyError(err)
}

// FetchViewedAttachment is FetchAttachment for an attachment that the caller has seen in id and has pinned. It
// also opens or downloads one that id has lost since, so it never returns ErrNotFound.
func (h *Handle) FetchViewedAttachment(ctx context.Context, id string, attachment revtree.Attachment) (*blob.Reader, error) {
	d := h.database
	d.onDemand.uses.recordUse(attachment.SHA256)
	if !attachment.RequiresProof {
		if content, err := d.openBlob(attachment.SHA256); err == nil || errors.Is(err, blob.ErrUnavailable) {
			return content, err
		}
	}
	content, err := h.FetchAttachment(ctx, id, attachment.SHA256) // It also reports corruption.
	switch isRemoved := errors.Is(err, ErrNotFound) && !errors.Is(err, ErrNotDownloaded); {
	case errors.Is(err, ErrContentMissing):
		return nil, fmt.Errorf("attachment %.200q of document %q: %w", attachment.Name, id, err)
	case isRemoved && attachment.RequiresProof:
		return nil, fmt.Errorf("attachment %.200q of document %q: %w", attachment.Name, id, ErrContentMissing)
	case isRemoved:
		return d.downloadAndOpen(ctx, id, attachment)
	}
	return content, err
}

func (h *Handle) downloadFromSource(ctx context.Context, request AttachmentRequest) error {
	source := h.database.onDemand.source.Load()
	if source == nil {
		return fmt.Errorf("%w: the database has no upstream", ErrNotDownloaded)
	}
	if err := (*source)(ctx, h, request); err != nil {
		return fmt.Errorf("%w: %w", ErrNotDownloaded, err)
	}
	return nil
}

// ReleaseDownload is ReleaseDownloads for one attachment.
func (h *Handle) ReleaseDownload(id string, attachment revtree.Attachment) {
	released := h.buildDownloadKey(id, &attachment)
	h.releaseDownloads(id, func(key leaseKey, _ lease) bool { return key == released })
}

// A MissingAttachment is content that a document refers to and that is to be downloaded.
type MissingAttachment struct {
	ID     string
	SHA256 [32]byte
}

// ListMissingAttachments returns the pinned attachments that are not downloaded or, with includesUnpinned, all of them.
// It omits those of hidden documents, which the node may no longer read, and those of ListMissingContent.
func (d *Database) ListMissingAttachments(includesUnpinned bool) (missing []MissingAttachment, err error) {
	addIfAbsent := func(sha [32]byte, id string) {
		if d.blobs.IsAbsent(sha) && !d.IsContentMissing(id, sha) {
			missing = append(missing, MissingAttachment{id, sha})
		}
	}
	if !includesUnpinned {
		err = d.visitPinnedBlobs(addIfAbsent)
		return missing, err
	}
	err = d.scanAttachmentKeys(layout.UpstreamMarkerPrefix, func(sha [32]byte, id string, _ int64) error {
		return d.read(func(r *reader) error {
			pointer, err := r.readHeader(id)
			if err == nil && pointer.IsVisible() {
				addIfAbsent(sha, id)
			}
			return err
		})
	})
	return missing, err
}

// ClearUpstreamMarkers ends the on-demand mode for each attachment that is downloaded or no longer referenced.
// No eviction may be running.
func (d *Database) ClearUpstreamMarkers() error {
	return d.scanAttachmentKeys(layout.UpstreamMarkerPrefix, func(sha [32]byte, id string, _ int64) error {
		return d.blobIndex.updateReferences(id, func(t *transaction, c *change) error {
			if !d.blobs.IsAbsent(sha) || c.loadError == nil && c.blobs.previous[sha] == 0 {
				t.batch.Delete(d.space.BuildAttachmentKey(layout.UpstreamMarkerPrefix, sha, id))
			}
			return nil
		})
	})
}
