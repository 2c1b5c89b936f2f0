package node_test

import (
	"crypto/ed25519"
	"testing"

	"github.com/portmere/coppice/internal/auth"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/store"
)

// hubKeys is the node.AttestationKeys of a fleet in which only the hub signs.
type hubKeys struct{}

func (hubKeys) GetAttestationSigner() *auth.AttestationSigner {
	return auth.NewCredentialSigner("hub", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
}

func (hubKeys) VerifyAttestation(_ string, signed []byte) (auth.Attestation, store.Access, error) {
	attestation, err := auth.ParseAttestation(signed)
	return attestation, store.FullAccess, err
}

func TestNewHolderWithAnotherStateOfTheDocumentReceivesAnAttestation(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.attestationKeys = map[string]node.AttestationKeys{"hub": hubKeys{}}
		f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: []string{"crew"}, Write: []string{"crew"}}
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "token", Manual: true})
		hub.edit("order", "other")
		backup := hub.copyDisk()
		hub.edit("order", "crew")
		tablet.edit("order", "crew")
		tablet.sync()
		tablet.requireGenerations("order", 2, 1)

		hub.restartFrom(backup)
		tablet.sync()
		hub.requireGenerations("order", 2, 1)
	})
}

// The depot that forwards the device's edits needs it after a restore of the hub.
func TestDeviceWithFullAccessReceivesAnAttestation(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		f.attestationKeys = map[string]node.AttestationKeys{"hub": hubKeys{}}
		f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, ReadAll: true, WriteAll: true}
		hub := f.add("hub", node.RoleHub, node.Link{})
		tablet := f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "token", Manual: true})
		hub.edit("order", "other")
		hub.edit("order", "crew")
		tablet.sync()
		if signed, err := tablet.getDatabase().ReadAttestations([]string{"order"}); err != nil || len(signed) != 1 {
			t.Errorf("the tablet has %d attestations (error %v), expected 1", len(signed), err)
		}
	})
}
