package node

import (
	"testing"

	"github.com/portmere/coppice/internal/protocol"
)

func TestRefusalFromAOneShotSessionEndsWithALaterAcknowledgement(t *testing.T) {
	l := newTestLink(t, RoleTablet)
	continuous := addTestSession(l)
	continuous.recordNotice(&protocol.Notice{})
	oneShot := &uploadRecorder{link: l, epoch: continuous.epoch + 1, continuous: l.groups[0]}
	oneShot.recordNotice(&protocol.Notice{})
	oneShot.recordNotice(&protocol.Notice{UnlistedRefusalCount: 1})
	ledger := l.stored.Ledger.AddAcknowledgement(continuous.epoch, &protocol.Acknowledgement{Through: 1, Settled: true})
	if count := ledger.GetNewest().Relayed.Count(); count != 0 {
		t.Errorf("the newest record has %d relayed refusals, expected 0", count)
	}
}
