package replicate

import (
	"regexp"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/store"
)

// The reasons of documents that are deferred only until their transfer ends. Peers of every
// version send this text, so it is part of the protocol.
const (
	reasonIncomplete   = "its attachments or bodies are being transferred"
	reasonStaleHaveSet = "it changed while it was being transferred"
)

// senderErrorPrefix precedes the sender's own error in a reason.
const senderErrorPrefix = "the sender cannot read it: "

// A DeferralCause tells why a document is deferred.
type DeferralCause int

// The causes. Only DeferredInTransfer is not a refusal.
const (
	DeferredOther DeferralCause = iota
	DeferredInTransfer
	// DeferredDiskFull is for the document itself, and DeferredAttachmentSpace for one of its attachments.
	DeferredDiskFull
	DeferredAttachmentSpace
)

// ParseDeferralCause decodes a reason. Checkpoints and peers of every version carry only the text.
func ParseDeferralCause(reason string) DeferralCause {
	reason = removeQuotedText(reason)
	switch diskFull := store.ErrDiskFull.Error(); {
	case reason == reasonIncomplete, reason == reasonStaleHaveSet:
		return DeferredInTransfer
	case strings.Contains(reason, senderErrorPrefix): // The receiver's free space is not the cause.
		return DeferredOther
	case strings.HasPrefix(reason, diskFull):
		return DeferredDiskFull
	case strings.Contains(reason, diskFull):
		return DeferredAttachmentSpace
	default:
		return DeferredOther
	}
}

// NeedsSpace tells whether the document is retried once the free space has grown.
func (c DeferralCause) NeedsSpace() bool {
	return c == DeferredDiskFull || c == DeferredAttachmentSpace
}

// NeedsSpace tells that the receiver's disk has no room for the document.
func (s Deferral) NeedsSpace() bool { return ParseDeferralCause(s.Reason).NeedsSpace() }

// IsInTransfer tells that the receiver has not refused the document, but does not have all of it yet.
func (s Deferral) IsInTransfer() bool { return ParseDeferralCause(s.Reason) == DeferredInTransfer }

// ListRefusals returns some of the count documents that are deferred and not in transfer. Until the
// direction has settled, it counts only those that it lists.
func (d *Direction) ListRefusals() (listed []Deferral, count int) {
	listed = slices.DeleteFunc(slices.Clone(d.Deferred), Deferral.IsInTransfer)
	if d.Settled {
		return listed, d.DeferredCount
	}
	return listed, len(listed)
}

// ListAllDeferred returns Deferred or, in the pull of a database that recovers, the whole list that it abridges.
func (d *Direction) ListAllDeferred() (deferred []Deferral, isWhole bool) {
	if deferred = d.allDeferred; deferred == nil {
		deferred = d.Deferred
	}
	return deferred, len(deferred) == d.DeferredCount
}

// quotedText matches the output of %q, also if the length limit of a reason has truncated it.
var quotedText = regexp.MustCompile(`"(?:[^"\\]|\\.)*"?`)

// removeQuotedText returns reason without the ids and names in it, which users choose.
func removeQuotedText(reason string) string {
	if !strings.Contains(reason, `"`) {
		return reason
	}
	return quotedText.ReplaceAllLiteralString(reason, "")
}
