package replicate

import (
	"fmt"
	"testing"

	"github.com/portmere/coppice/internal/store"
)

func TestOnlyTheReceiversFullDiskNeedsSpace(t *testing.T) {
	const prefix = "transfer of an attachment or body failed: "
	diskFull := store.ErrDiskFull.Error()
	for reason, expected := range map[string]DeferralCause{
		diskFull:          DeferredDiskFull,
		prefix + diskFull: DeferredAttachmentSpace,
		prefix + (&senderError{reason: diskFull}).Error(): DeferredOther,
	} {
		if cause := ParseDeferralCause(reason); cause != expected {
			t.Errorf("ParseDeferralCause(%q) = %d, expected %d", reason, cause, expected)
		}
	}
}

func TestDocumentIDDoesNotMakeARefusalPending(t *testing.T) {
	for _, id := range []string{store.ErrDiskFull.Error(), `" ` + store.ErrDiskFull.Error(), reasonSeekingContent, ErrAttachmentsPaused.Error()} {
		reason := fmt.Sprintf("%v: document %q", store.ErrForbidden, id)
		for _, entry := range []Deferral{{ID: id, Reason: reason}, {ID: id, Reason: reason[:len(reason)-1]}} {
			if entry.IsPending() || entry.LacksContent() {
				t.Errorf("the reason %q counts as pending, expected a refusal", entry.Reason)
			}
		}
	}
}
