package auth

import (
	"fmt"
	"testing"
	"time"

	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/store"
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

// A crash or an error may follow any call of writeEdits.
func TestInterruptedCommitKeepsEveryConcurrentStatement(t *testing.T) {
	const id = revocationPrefix + "tablet-1"
	for _, isUpdate := range []bool{true, false} {
		t.Run(fmt.Sprintf("isUpdate=%t", isUpdate), func(t *testing.T) {
			hub := openAuthenticator(t, Options{NodeName: "hub-1"})
			hub.Close() // The test alone changes its records.
			signStatement := func(version statement.Version, writerID string) statement.Statement {
				created, err := statement.New(id, version.Advance(writerID), revocationRecord{})
				require.NoError(t, err)
				return created.Sign(hub.replica.identity.Load().privateKey)
			}
			var initial, batch recordBatch
			initial.addStatements(storedRecord{id: id}, signStatement(nil, "a"), signStatement(nil, "b"))
			require.NoError(t, writeEdits(hub, initial.edits...))
			previous, err := readStatements(hub.replica.handle.Load(), id)
			require.NoError(t, err)
			first, second := previous.statements[0], previous.statements[1]

			signedByID := map[string]statement.Statement{}
			if isUpdate {
				signedByID[id] = signStatement(first.Version.Join(second.Version), "c")
				batch.addStatements(previous, signedByID[id])
			} else { // as signRecords, whose order is not that of the leaves
				batch.addStatements(previous, second, first)
			}
			require.NoError(t, writeEdits(hub, store.Edit{ID: id, Parent: previous.leaves[0], Body: signStatement(first.Version, "d").Encode()}))
			remaining, err := hub.replica.writeEdits(batch.edits, signedByID)
			if isUpdate != (err == nil) {
				t.Fatalf("writeEdits returned the error %v, expected one only without an update", err)
			}
			stored, err := readStatements(hub.replica.handle.Load(), id)
			require.NoError(t, err)
			if !second.IsCoveredBy(stored.statements) {
				t.Fatal("no leaf holds or supersedes the statement that the sync has not replaced")
			}
			if isUpdate {
				_, err = hub.replica.writeEdits(remaining, signedByID)
				require.NoError(t, err)
				if stored, err = readStatements(hub.replica.handle.Load(), id); len(stored.statements) != 2 || !signedByID[id].IsCoveredBy(stored.statements) {
					t.Errorf("the record has %d statements and error %v, expected the update and the replicated one", len(stored.statements), err)
				}
			}
		})
	}
}
