package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestForgedCounterDoesNotRelateAnAttestedCreation(t *testing.T) { pushForgedCreation(t, true) }

// Release 0.3.0 signs no writers.
func TestForgedCounterDoesNotRelateACreationWithoutAttestedWriters(t *testing.T) {
	knownbug.ExpectFailure(t, 66, "the forged state is merged")
	pushForgedCreation(t, false)
}

func pushForgedCreation(t *testing.T, hasAttestedWriters bool) {
	hub, device := openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileServer}), newFixture(t)
	hub.put("order", "recreated", "other")
	device.put("order", "earlier", "crew")
	attestation := Attestation{Signer: FullAccess, History: []string{"crew", "other"}}
	if hasAttestedWriters {
		attestation.Writers = device.getVersionVector("order").BuildWriterTags(attestation.History)
	}
	h := hub.db.WithAccess(crewAccess).WithAttestations(func(string) []Attestation { return []Attestation{attestation} })
	pushState := func(versionVector revtree.VersionVector) error {
		return mergeIncoming(t, h, buildDefectiveTransfer(newPathEdit(t, "order", "earlier", 5000, 5000, "crew"), versionVector), false).Err
	}
	require.ErrorIs(t, pushState(device.getVersionVector("order")), ErrForbidden)
	if pushState(hub.getVersionVector("order")) == nil && slices.Contains(hub.listLiveTexts("order"), "earlier") {
		t.Error("the forged state is merged")
	}
}
