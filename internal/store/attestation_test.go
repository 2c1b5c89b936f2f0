package store

import (
	"testing"

	"github.com/portmere/coppice/test/require"
)

func TestAttestationCountsOnlyWithinItsSignersGrants(t *testing.T) {
	depotAccess := Access{Read: []string{"crew", "neighbour"}, WriteAll: true}
	moverAccess := Access{Read: []string{"other"}, Write: []string{"crew", "other"}}
	attest := func(signer Access, history ...string) Attestation {
		return Attestation{Signer: signer, History: history}
	}
	for _, test := range []struct {
		name         string
		stored       string // the hub's channel; empty if it lacks the document
		pushed       []string
		attestations []Attestation
		expected     error
	}{
		{"no attestation", "other", []string{"crew"}, nil, ErrForbidden},
		{"a hub moved it", "other", []string{"crew", "office"}, []Attestation{attest(FullAccess, "crew", "office", "other")}, nil},
		{"a hub created it", "", []string{"crew", "office"}, []Attestation{attest(FullAccess, "crew", "office")}, nil},
		{"a hub moved it elsewhere", "other", []string{"crew"}, []Attestation{attest(FullAccess, "office", "other")}, ErrForbidden},
		{"an unattested channel", "other", []string{"crew", "office"}, []Attestation{attest(FullAccess, "crew", "other")}, ErrForbidden},
		{"a depot moved its own", "neighbour", []string{"crew"}, []Attestation{attest(depotAccess, "crew", "neighbour")}, nil},
		{"a depot took it for new", "other", []string{"crew"}, []Attestation{attest(depotAccess, "crew")}, ErrForbidden},
		{"a mover also mistyped a channel", "other", []string{"crew"}, []Attestation{attest(moverAccess, "crew", "other", "typo")}, nil},
		{"a mover's ungranted channel", "other", []string{"crew", "typo"}, []Attestation{attest(moverAccess, "crew", "other", "typo")}, ErrForbidden},
		{"the tablet attests", "other", []string{"crew"}, []Attestation{attest(crewAccess, "crew", "other")}, ErrForbidden},
		{"a hub moved it and then a depot", "other", []string{"crew"}, []Attestation{
			attest(depotAccess, "crew", "neighbour", "other"), attest(FullAccess, "neighbour", "other"),
		}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			hub, device := newFixture(t), newFixture(t)
			if test.stored != "" {
				hub.put("a", "stored", test.stored)
			}
			device.put("a", "pushed", test.pushed...)
			h := hub.db.WithAccess(crewAccess).WithAttestations(func(string) []Attestation { return test.attestations })
			require.ErrorIs(t, h.View("a", nil), ErrNotFound)
			require.ErrorIs(t, copyDocument(t, device.Handle, h, "a", false).Err, test.expected)
		})
	}
}

func TestTransferHasAHistoryOnlyIfTheRequesterCouldNotWriteIt(t *testing.T) {
	f := newFixture(t)
	f.put("ordinary", "1", "crew", "depot")
	f.put("ordinary", "2", "crew", "depot")
	f.put("shared", "1", "crew", "office")
	f.put("assigned", "1", "depot")
	f.put("assigned", "2", "crew", "depot")
	f.put("assigned", "3", "crew", "depot")
	expected := map[string][]string{"shared": {"crew", "office"}, "assigned": {"crew", "depot"}}
	for _, entry := range scanAll(t, f.Handle, "crew") {
		for _, request := range []TransferRequest{{ID: entry.ID}, {ID: entry.ID, LocalityKey: entry.LocalityKey, Sequence: entry.Sequence}} {
			requireEqual(t, "History of "+entry.ID, readTransfer(t, f.db.WithAccess(crewAccess), request, nil).History, expected[entry.ID])
		}
	}
}
