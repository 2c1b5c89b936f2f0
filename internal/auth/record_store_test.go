package auth

import (
	"testing"
	"time"

	"github.com/portmere/coppice/test/require"
)

func TestCommitStoresAStatementBesideOneThatArrivesAfterItsRead(t *testing.T) {
	for name, hasRecord := range map[string]bool{"existing record": true, "new record": false} {
		t.Run(name, func(t *testing.T) {
			hub, peer := openAuthenticator(t, Options{NodeName: "hub-1"}), openAuthenticator(t, Options{NodeName: "hub-2"})
			peer.Close() // The test alone changes its records.
			if hasRecord {
				issueToken(t, hub, "tablet-1")
				replicateRecords(t, hub, peer)
			}
			token := issueToken(t, peer, "tablet-1")
			require.NoError(t, hub.updateRecords(func(batch *recordBatch) error {
				previous, err := readRecord[revocationRecord](hub.replica.handle.Load(), revocationPrefix+"tablet-1")
				addUpdate(batch, previous, revocationRecord{EnrolledBefore: time.Now().Add(time.Minute).UnixMilli(), IsFinal: true})
				replicateRecords(t, peer, hub)
				return err
			}))
			stored, err := readStatements(hub.replica.handle.Load(), revocationPrefix+"tablet-1")
			if err != nil || len(stored.statements) != 2 {
				t.Errorf("the record has %d statements and error %v, expected those of both hubs", len(stored.statements), err)
			}
			_, err = hub.VerifyToken(token)
			require.ErrorIs(t, err, ErrRevoked)
		})
	}
}
