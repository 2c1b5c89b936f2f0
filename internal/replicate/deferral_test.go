package replicate

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// A node of 0.4.0 gets only the texts, and sends the same ones.
func TestReasonTextsKeepTheirMeaningInRelease040(t *testing.T) {
	reasons := []deferralReason{reasonIncomplete, reasonStaleHaveSet}
	for code, text := range noticeReasons {
		reasons = append(reasons, deferralReason{code, text})
	}
	for _, candidate := range chunkErrors {
		reasons = append(reasons, describeError(candidate.cause, chunkErrors))
	}
	for _, err := range []error{store.ErrDiskFull, errSeekingContent, store.ErrDiscardedUpstream, &senderError{reason: store.ErrDiskFull.Error()}} {
		reasons = append(reasons, describeError(err, deferralErrors))
	}
	for _, reason := range reasons {
		if code := protocol.ClassifyLegacyReason(reason.text); code != reason.code {
			t.Errorf("ClassifyLegacyReason(%q) = %s, expected %s", reason.text, code, reason.code)
		}
	}
}

func TestDocumentIDDoesNotMakeARefusalPending(t *testing.T) {
	for _, id := range []string{store.ErrDiskFull.Error(), `" ` + store.ErrDiskFull.Error(), errSeekingContent.Error(), ErrAttachmentsPaused.Error()} {
		quoted := fmt.Sprintf("%v: document %q", store.ErrForbidden, id)
		for _, code := range []protocol.ReasonCode{
			describeError(fmt.Errorf("%w: document %s", store.ErrForbidden, id), deferralErrors).code,
			protocol.ClassifyLegacyReason(quoted), protocol.ClassifyLegacyReason(quoted[:len(quoted)-1]),
		} {
			if code != protocol.ReasonRefused {
				t.Errorf("the refusal of %q has the code %s, expected %s", id, code, protocol.ReasonRefused)
			}
		}
	}
}
