package node_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
	"github.com/portmere/coppice/test/require"
)

// addAttestedTablet returns a hub that signs, and a tablet that may read and write only the channel "crew".
func (f *fleet) addAttestedTablet() (hub, tablet *member) {
	f.attestationKeys = map[string]node.AttestationKeys{"hub": hubKeys{}}
	f.grants["token"] = store.Access{Name: "tablet", Tier: store.TierDevice, Read: []string{"crew"}, Write: []string{"crew"}}
	hub = f.add("hub", node.RoleHub, node.Link{})
	return hub, f.add("tablet", node.RoleTablet, node.Link{Upstreams: buildURLs("hub"), Channels: []string{"crew"}, Token: "token", Manual: true})
}

func TestRestoredHubAcceptsADocumentWithAnUngrantedChannel(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub, tablet := f.addAttestedTablet()
		backup := hub.copyDisk()
		edit := store.Edit{ID: "order", Body: []byte(`{"channels":["crew","depot"]}`), Channels: []string{"crew", "depot"}}
		for _, writer := range []*member{hub, tablet} {
			tablet.sync()
			results, err := writer.getHandle().Write([]store.Edit{edit})
			require.NoError(t, err)
			require.NoError(t, results[0].Err)
			edit.Parent = results[0].Revision
		}

		hub.restartFrom(backup)
		tablet.sync()
		hub.requireGenerations("order", 2)
	})
}

func TestAttestationDoesNotHoldForAnotherCreationOfItsID(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub, tablet := f.addAttestedTablet()
		backup := hub.copyDisk()
		hub.edit("order", "other")
		hub.edit("order", "crew")
		tablet.sync()

		hub.restartFrom(backup)
		hub.edit("order", "foreign")
		_, _ = tablet.Sync(t.Context(), databaseName, nil) // The hub refuses the document.
		if leaves := hub.listLeaves("order"); len(leaves) != 1 {
			t.Errorf("the hub's own document has the leaves %v, expected only its own", leaves)
		}
	})
}

func TestAttestationDoesNotHoldForACreationWithAForgedWriter(t *testing.T) {
	for _, tombstoneCount := range []int{0, 17} {
		runFleetTest(t, func(t *testing.T, f *fleet) {
			hub, tablet := f.addAttestedTablet()
			backup := hub.copyDisk()
			hub.edit("order", "other")
			hub.addTombstones("order", tombstoneCount)
			hub.edit("order", "crew")
			tablet.sync()

			hub.restartFrom(backup)
			hub.edit("order", "foreign")
			var writer revtree.WriterID
			require.NoError(t, hub.getHandle().View("order", func(d *store.Document) error {
				writer = d.State.Winner().Dots[0].Writer
				return nil
			}))
			forged, id := new(revtree.State), revtree.NewHashedRevisionID(1, [16]byte{1})
			leaf := revtree.Leaf{ID: id, Channels: []string{"crew"}, Body: []byte(`{"channels":["crew"]}`)}
			_, addError := forged.AddPath(leaf, []revtree.RevisionID{id}, revtree.Options{DocumentID: "order", Writer: writer})
			transfer, encodeError := revtree.AppendTransfer(nil, forged, nil, revtree.TransferOptions{})
			results, err := tablet.getHandle().Merge(store.MergeBatch{Documents: []store.Incoming{{ID: "order", Transfer: transfer}}})
			require.NoError(t, errors.Join(addError, encodeError, err, results[0].Err))

			if _, err := tablet.Sync(t.Context(), databaseName, nil); err == nil || len(hub.listLeaves("order")) != 1 {
				t.Errorf("Sync() = %v, and the hub has the leaves %v; expected a refusal and only its own leaf", err, hub.listLeaves("order"))
			}
		})
	}
}

func TestTokenInAURLRegistersAnAttestationKey(t *testing.T) {
	bodies := make(chan string, 1)
	serverURL := startRegistrationServer(t, func(_ context.Context, body string) { bodies <- body })
	tablet := openRegisteringTablet(t, 1, "", serverURL)
	link := tablet.Links()[0]
	link.Upstreams, link.Token = []string{strings.Replace(serverURL, "//", "//tablet:"+link.Token+"@", 1)}, ""
	require.NoError(t, tablet.SetLink(link))
	_, err := tablet.Sync(t.Context(), link.Database, nil)
	require.NoError(t, err)
	if body := <-bodies; !strings.Contains(body, "public_key") {
		t.Errorf("the request is %s, expected a registration", body)
	}
}

func TestRefusedAttestationKeyGivesWayToTheKeyFile(t *testing.T) {
	seed, keyPath := bytes.Repeat([]byte{1}, ed25519.SeedSize), filepath.Join(t.TempDir(), "token.key")
	registeredKey, isRegistered := base64.StdEncoding.EncodeToString(ed25519.NewKeyFromSeed(seed)[ed25519.SeedSize:]), make(chan bool, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		w.Header().Set("Content-Type", "application/json")
		// The store has generated its own key by now, as version 0.2.0 does beside a key file.
		_ = os.WriteFile(keyPath, seed, 0o600)
		if isRegistered <- strings.Contains(string(body), registeredKey); !strings.Contains(string(body), registeredKey) {
			w.WriteHeader(http.StatusForbidden)
		}
		_, _ = io.WriteString(w, `{"error":"forbidden","reason":"the credential has another attestation key"}`)
	}))
	t.Cleanup(server.Close)
	_, err := openRegisteringTablet(t, 1, keyPath, server.URL).Sync(t.Context(), "orders-0", nil)
	require.NoError(t, err)
	if first, second := <-isRegistered, <-isRegistered; first || !second {
		t.Errorf("the requests had the key of the file: %t and %t, expected only the second", first, second)
	}
}
