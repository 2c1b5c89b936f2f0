package couchclient

import (
	"slices"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// minGainedBytes is the growth of the free space after which a continuous pull retries.
const minGainedBytes = 1 << 20

// checkAttachmentSpace checks the declared lengths of the attachments that are not held, so that a
// file that cannot fit is not downloaded and does not take the space of concurrent downloads.
func (p *puller) checkAttachmentSpace(revision *document.Parsed, held map[[16]byte][32]byte) error {
	var missing []revtree.Attachment
	for _, input := range revision.Attachments {
		if _, isHeld := held[getContentDigest(&input)]; !isHeld {
			missing = append(missing, revtree.Attachment{Name: input.Name, Length: min(max(input.Length, 0), blob.MaxLength)})
		}
	}
	return p.local.CheckDownloadSpace(missing)
}

// hasSpaceForRetry reports whether a revision of a continuous pull did not fit, and the free space
// has grown from its lowest reading in the session.
func (r *recorder) hasSpaceForRetry() bool {
	if r.Push || !r.Continuous {
		return false
	}
	freeBytes := r.Local.Database().MeasureFreeBytes()
	r.lowestFreeBytes = min(r.lowestFreeBytes, freeBytes)
	return freeBytes-r.lowestFreeBytes >= minGainedBytes &&
		slices.ContainsFunc(r.statistics.Failures, func(failure Failure) bool { return failure.isDiskFull })
}
