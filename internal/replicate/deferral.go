package replicate

import (
	"errors"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A Deferral names a document that was offered but not merged. Reason is for people, and Code for programs.
type Deferral struct {
	ID     string              `json:"id"`
	Reason string              `json:"reason"`
	Code   protocol.ReasonCode `json:"code"`
}

// UnmarshalJSON also reads the form of release 0.4.0, which has no code.
func (s *Deferral) UnmarshalJSON(data []byte) error {
	type fields Deferral
	err := json.Unmarshal(data, (*fields)(s))
	if s.Code == "" {
		s.Code = protocol.ClassifyLegacyReason(s.Reason)
	}
	return err
}

// A deferralReason is a Deferral without its id. The zero value means that the document is not deferred.
type deferralReason struct {
	code protocol.ReasonCode
	text string
}

// A node of release 0.4.0 compares the texts of these reasons.
var (
	reasonIncomplete   = deferralReason{protocol.ReasonIncomplete, "its attachments or bodies are being transferred"}
	reasonStaleHaveSet = deferralReason{protocol.ReasonStaleHaveSet, "it changed while it was being transferred"}
)

// A codedError is an error that has a code of its own.
type codedError struct {
	code  protocol.ReasonCode
	cause error
}

// deferralErrors lists the errors of a receiver with a code. The first match applies.
var deferralErrors = []codedError{
	{protocol.ReasonAttachmentSpace, store.ErrAttachmentSpace},
	{protocol.ReasonDiskFull, store.ErrDiskFull},
	{protocol.ReasonAttachmentsPaused, ErrAttachmentsPaused},
	{protocol.ReasonSeekingContent, errSeekingContent},
	{protocol.ReasonDiscardedUpstream, store.ErrDiscardedUpstream},
	{protocol.ReasonPushDiscarded, store.ErrPushDiscarded},
}

// describeError returns the text of err, with the code of its first match in candidates.
func describeError(err error, candidates []codedError) deferralReason {
	for _, candidate := range candidates {
		if errors.Is(err, candidate.cause) {
			return deferralReason{candidate.code, err.Error()}
		}
	}
	return deferralReason{protocol.ReasonRefused, err.Error()}
}

// NeedsSpace tells that the receiver's disk has no room for the document, which is retried once the free space has grown.
func (s Deferral) NeedsSpace() bool {
	return s.Code == protocol.ReasonDiskFull || s.Code == protocol.ReasonAttachmentSpace
}

// IsInTransfer tells that the receiver has not refused the document, but does not have all of it yet.
func (s Deferral) IsInTransfer() bool {
	return s.Code == protocol.ReasonIncomplete || s.Code == protocol.ReasonStaleHaveSet
}

// LacksContent tells whether the receiver has deferred the document for content that another server may have.
func (s Deferral) LacksContent() bool { return s.Code == protocol.ReasonSeekingContent }

// IsPending tells that the document waits for its transfer, free space, the end of a pause or a search, and is not refused.
func (s Deferral) IsPending() bool {
	return s.IsInTransfer() || s.NeedsSpace() || s.Code == protocol.ReasonAttachmentsPaused || s.LacksContent()
}

// IsUndecided tells that an entry of a Notice makes its document pending, and not refused.
func (s Deferral) IsUndecided() bool {
	return s.Code == protocol.ReasonChangedSinceRefusal || s.Code == protocol.ReasonUnverified
}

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
