package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/test/knownbug"
	"github.com/portmere/coppice/test/require"
)

func TestForgedCounterDoesNotRelateAnAttestedCreation(t *testing.T) {
	knownbug.ExpectFailure(t, 66, "the forged state is merged")
	hub, device := openFixture(t, Options{FS: vfs.NewMem(), Directory: fixtureDirectory, Profile: ProfileServer}), newFixture(t)
	hub.put("order", "recreated", "other")
	device.put("order", "earlier", "crew")
	h := hub.db.WithAccess(crewAccess).WithAttestations(func(string) []Attestation {
		return []Attestation{{Signer: FullAccess, History: []string{"crew", "other"}}}
	})
	pushState := func(versionVector revtree.VersionVector) error {
		return mergeIncoming(t, h, buildDefectiveTransfer(newPathEdit(t, "order", "earlier", 5000, 5000, "crew"), versionVector), false).Err
	}
	require.ErrorIs(t, pushState(device.getVersionVector("order")), ErrForbidden)
	if pushState(hub.getVersionVector("order")) == nil && slices.Contains(hub.listLiveTexts("order"), "earlier") {
		t.Error("the forged state is merged")
	}
}
