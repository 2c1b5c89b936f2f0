package replicate

import (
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
