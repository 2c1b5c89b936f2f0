package uploads

import (
	"slices"
	"testing"

	"github.com/portmere/coppice/internal/protocol"
)

func TestTruncatedListKeepsLaterRefusals(t *testing.T) {
	a, b, c := protocol.Deferral{ID: "a"}, protocol.Deferral{ID: "b"}, protocol.Deferral{ID: "c"}
	ledger := Ledger{}.AddAcknowledgement(1, &protocol.Acknowledgement{Through: 5, Deferred: []protocol.Deferral{a, b, c}, DeferredCount: 3})
	next := ledger.AddAcknowledgement(1, &protocol.Acknowledgement{Through: 9, Settled: true, Deferred: []protocol.Deferral{b}, DeferredCount: 4})
	if r := next.GetNewest(); r.Through != 9 || len(r.Unmerged) != 2 || r.Unmerged[1].ID != "c" || r.UnlistedRefusalCount != 2 {
		t.Errorf("record %+v, expected b, c and 2 unlisted refusals through 9", r)
	}
	if ledger.GetNewest().Through != 5 {
		t.Error("AddAcknowledgement modified its receiver")
	}
}

func TestCloneDoesNotTakeTheRecordOfItsSource(t *testing.T) {
	servers := Servers{URLs: []string{"source", "clone"}, ConnectedEpochs: []uint64{2}}
	ledger := Ledger{{Epoch: 1, URL: "source", Through: 5}}.
		AddHello("", []protocol.Epoch{{ID: 1}, {ID: 2}}, servers).
		AddAcknowledgement(2, &protocol.Acknowledgement{Through: 9}).
		AddHello("source", []protocol.Epoch{{ID: 1}, {ID: 3}}, servers).
		AddCheckpoint(3, 0, servers)
	if !slices.ContainsFunc(ledger, func(r Record) bool { return r.Epoch == 2 && r.Through == 9 }) {
		t.Errorf("ledger %+v lacks the acknowledgement of epoch 2", ledger)
	}
}

func TestUnsettledAcknowledgementAfterSettledAcknowledgement(t *testing.T) {
	createLedger := func(deferredCount uint64) Ledger {
		return Ledger{}.AddAcknowledgement(1, &protocol.Acknowledgement{Through: 6, Settled: true, DeferredCount: deferredCount})
	}
	restarted := createLedger(0).AddHello("", []protocol.Epoch{{ID: 1}, {ID: 2}}, Servers{}).AddCheckpoint(2, 6, Servers{})
	for _, test := range []struct {
		name           string
		ledger         Ledger
		epoch, through uint64
		expectedCount  int
	}{
		{"same sequence is ignored", createLedger(0), 1, 6, 0},
		{"higher sequence is applied", createLedger(0), 1, 7, 1},
		{"lower count is applied", createLedger(2), 1, 6, 1},
		{"new epoch is applied", restarted, 2, 6, 1},
	} {
		ledger := test.ledger.AddAcknowledgement(test.epoch, &protocol.Acknowledgement{Through: test.through, DeferredCount: 1})
		if count := ledger.GetNewest().UnmergedCount; count != test.expectedCount {
			t.Errorf("%s: UnmergedCount = %d, expected %d", test.name, count, test.expectedCount)
		}
	}
}

func TestOnlyAHubMakesARelayedRefusalObsolete(t *testing.T) {
	const firstEpoch, depotEpoch = 1, 2
	acknowledgement := &protocol.Acknowledgement{Through: 7, Settled: true}
	for isHub, expectedCount := range map[bool]int{true: 0, false: 1} {
		ledger := Ledger{}.SetHub(firstEpoch, isHub).AddAcknowledgement(firstEpoch, acknowledgement)
		ledger = ledger.AddAcknowledgement(depotEpoch, acknowledgement).AddRelayedRefusals(depotEpoch, Refusals{UnlistedCount: 1})
		if count := ledger.GetNewest().Relayed.Count(); count != expectedCount {
			t.Errorf("isHub = %t: %d relayed refusals, expected %d", isHub, count, expectedCount)
		}
	}
}

func TestRelayedRefusalStaysObsoleteAfterASyncWithAnotherDepot(t *testing.T) {
	const hubEpoch, otherEpoch, depotEpoch = 1, 2, 3
	ledger := Ledger{}.SetHub(hubEpoch, true)
	for _, epoch := range []uint64{hubEpoch, otherEpoch, depotEpoch} {
		ledger = ledger.AddAcknowledgement(epoch, &protocol.Acknowledgement{Through: 7, Settled: true})
	}
	if count := ledger.AddRelayedRefusals(depotEpoch, Refusals{UnlistedCount: 1}).GetNewest().Relayed.Count(); count != 0 {
		t.Errorf("%d relayed refusals, expected 0", count)
	}
}
