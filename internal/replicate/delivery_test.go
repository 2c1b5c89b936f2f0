package replicate

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

func TestRepeatedTransferOfARefusedDocumentIsNoLaterChange(t *testing.T) {
	var d deliveries
	progress := Progress{Pull: Direction{Settled: true}, Push: Direction{DeferredCount: 2}}
	for through := range uint64(3) {
		d.recordFeedEnd(&d.push, through+1, time.Unix(int64(through+1), 0))
		d.recordDelivery(&d.push, &progress.Push, &protocol.Delivery{Through: through + 1, RefusedCount: 1})
	}
	if !progress.hasOnlyLaterChanges() || checkComplete(Result{Progress: progress}) == nil {
		t.Fatal("expected a sync that ends as incomplete after three deliveries with a refusal")
	}
	receiver := &checkpoint{deferralSet: newDeferralSet()}
	receiver.setDeferral("refused", deferralReason{code: protocol.ReasonRefused})
	receiver.delivery.feedEnd = 3
	receiver.markPending("refused")
	d.recordDelivery(&d.push, &progress.Push, &protocol.Delivery{Through: receiver.delivery.getThrough()})
	if progress.hasOnlyLaterChanges() {
		t.Error("the sync may end successfully, although no change of the refused document has arrived")
	}
}
