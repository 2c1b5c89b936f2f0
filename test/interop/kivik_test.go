package interop

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"

	kivik "github.com/go-kivik/kivik/v4"
	_ "github.com/go-kivik/kivik/v4/couchdb"

	"github.com/portmere/coppice/test/require"
)

// forEachServer runs test against Coppice and, to check its expectations, against CouchDB.
func forEachServer(t *testing.T, test func(*testing.T, *server)) {
	t.Parallel()
	for _, s := range []*server{coppice, couchDB} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			test(t, s)
		})
	}
}

func openKivik(t *testing.T, s *server) (*kivik.Client, *kivik.DB) {
	t.Helper()
	connection, err := kivik.New("couch", s.url)
	require.NoError(t, err)
	name := s.nameDatabase().name
	require.NoError(t, connection.CreateDB(t.Context(), name))
	return connection, connection.DB(name)
}

func requireStatus(t *testing.T, err error, expected int) {
	t.Helper()
	if kivik.HTTPStatus(err) != expected {
		t.Fatalf("error = %v, expected status %d", err, expected)
	}
}

func TestKivikManagesDatabases(t *testing.T) {
	forEachServer(t, func(t *testing.T, s *server) {
		ctx := t.Context()
		connection, db := openKivik(t, s)
		if up, err := connection.Ping(ctx); !up || err != nil {
			t.Errorf("Ping = %v, %v", up, err)
		}
		if session, err := connection.Session(ctx); err != nil || session.Name != "admin" {
			t.Errorf("Session = %+v, %v", session, err)
		}
		if names, err := connection.AllDBs(ctx); err != nil || !slices.Contains(names, db.Name()) {
			t.Errorf("AllDBs = %v, %v", names, err)
		}
		requireStatus(t, connection.CreateDB(ctx, db.Name()), http.StatusPreconditionFailed)
		_, _, err := db.CreateDoc(ctx, object{})
		require.NoError(t, err)
		if statistics, err := db.Stats(ctx); err != nil || statistics.DocCount != 1 {
			t.Errorf("Stats = %+v, %v", statistics, err)
		}
		require.NoError(t, db.Flush(ctx))
		require.NoError(t, db.Compact(ctx))
		require.NoError(t, connection.DestroyDB(ctx, db.Name()))
		checkAbsent := func() error {
			exists, err := connection.DBExists(ctx, db.Name())
			if exists {
				return errors.New("DBExists = true after DestroyDB")
			}
			return err
		}
		if s == couchDB {
			// CouchDB evicts a deleted database from its shard cache asynchronously, and answers 500 until then.
			waitUntil(t, checkAbsent)
		} else {
			require.NoError(t, checkAbsent())
		}
	})
}

func TestKivikEditsDocuments(t *testing.T) {
	forEachServer(t, func(t *testing.T, s *server) {
		ctx := t.Context()
		_, db := openKivik(t, s)
		first, err := db.Put(ctx, "order/1", object{"status": "open"})
		require.NoError(t, err)
		photo := generateBytes(1, 300_000)
		second, err := db.PutAttachment(ctx, "order/1",
			&kivik.Attachment{Filename: "photo.jpg", ContentType: "image/jpeg", Content: io.NopCloser(bytes.NewReader(photo))}, kivik.Rev(first))
		require.NoError(t, err)
		_, err = db.Put(ctx, "order/1", object{"_rev": first})
		requireStatus(t, err, http.StatusConflict)
		if revision, err := db.GetRev(ctx, "order/1"); revision != second || err != nil {
			t.Errorf("GetRev = %q, %v, expected %q", revision, err, second)
		}

		_, err = db.Copy(ctx, "order-2", "order/1")
		require.NoError(t, err)
		attachment, err := db.GetAttachment(ctx, "order-2", "photo.jpg")
		require.NoError(t, err)
		defer attachment.Content.Close()
		if content, err := io.ReadAll(attachment.Content); err != nil || !bytes.Equal(content, photo) {
			t.Errorf("copied attachment has %d bytes, error %v, expected the %d bytes of the photo", len(content), err, len(photo))
		}
		_, err = db.Delete(ctx, "order/1", second)
		require.NoError(t, err)
		requireStatus(t, db.Get(ctx, "order/1").Err(), http.StatusNotFound)

		var rows []struct{ Status string }
		require.NoError(t, kivik.ScanAllDocs(db.AllDocs(ctx, kivik.IncludeDocs()), &rows))
		if len(rows) != 1 || rows[0].Status != "open" {
			t.Errorf("AllDocs = %+v, expected one open order", rows)
		}
		deletedByID := map[string]bool{}
		changes := db.Changes(ctx)
		for changes.Next() {
			deletedByID[changes.ID()] = changes.Deleted()
		}
		require.NoError(t, changes.Err())
		if len(deletedByID) != 2 || !deletedByID["order/1"] || deletedByID["order-2"] {
			t.Errorf("Changes = %v, expected order/1 deleted and order-2 live", deletedByID)
		}
	})
}

func TestKivikReplicates(t *testing.T) {
	forEachServer(t, func(t *testing.T, s *server) {
		_, source := openKivik(t, s)
		_, target := openKivik(t, s)
		database{s, source.Name()}.writeDocuments(t, false,
			newBranch("conflict", "a", 1, 3, object{"by": "a"}),
			newBranch("conflict", "b", 1, 3, object{"by": "b"}),
			newBranch("deleted", "a", 1, 2, object{"_deleted": true}))
		_, err := kivik.Replicate(t.Context(), target, source)
		require.NoError(t, err)
		require.NoError(t, compareDatabases(t.Context(), database{s, source.Name()}, database{s, target.Name()}, 2))
	})
}

func TestKivikDeletesALocalDocument(t *testing.T) {
	forEachServer(t, func(t *testing.T, s *server) {
		_, db := openKivik(t, s)
		revision, err := db.Put(t.Context(), "_local/settings", object{})
		require.NoError(t, err)
		_, err = db.Delete(t.Context(), "_local/settings", revision)
		require.NoError(t, err)
		requireStatus(t, db.Get(t.Context(), "_local/settings").Err(), http.StatusNotFound)
	})
}
