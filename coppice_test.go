package coppice_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/internal/server"
	"github.com/portmere/coppice/internal/server/address"
	"github.com/portmere/coppice/internal/store"
)

// startHub runs a hub with the database "orders" in this process. Its URL holds the credentials.
func startHub() (serverURL string, stop func()) {
	settings := config.Default()
	settings.Data, settings.Listen, settings.Admin.Password = must(os.MkdirTemp("", "coppice-hub-")), "127.0.0.1:0", "example-password"
	settings.Links = []config.Link{{Database: "orders"}}
	ctx, cancel := context.WithCancelCause(context.Background())
	stopped := make(chan error, 1)
	go func() {
		err := server.Run(ctx, settings, "test", io.Discard)
		cancel(err)
		stopped <- err
	}()
	var content []byte
	must(0, cluster.WaitUntil(ctx, func() (err error) {
		content, err = os.ReadFile(filepath.Join(settings.Data, address.URLFileName))
		return err
	}))
	return strings.Replace(strings.TrimSpace(string(content)), "://", "://admin:example-password@", 1), func() {
		cancel(nil)
		must(0, errors.Join(<-stopped, os.RemoveAll(settings.Data)))
	}
}

func openDB(t testing.TB) *coppice.DB {
	db := must(coppice.Open(t.TempDir(), "orders", coppice.Options{}))
	t.Cleanup(func() { db.Close() })
	return db
}

func openLinkedDB(t *testing.T, serverURL string, channels ...string) *coppice.DB {
	db := openDB(t)
	must(0, db.SetLink(coppice.Link{Upstreams: []string{serverURL}, Channels: channels, Manual: true}))
	return db
}

func expectError(t *testing.T, name string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("%s: error = %v, expected %v", name, err, expected)
	}
}

func getError[T any](_ T, err error) error { return err }

func readAttachments(db *coppice.DB, id string) (contents []string) {
	d := must(db.Get(id))
	for _, attachment := range d.Attachments {
		reader := must(db.OpenAttachment(d, attachment.Name))
		contents = append(contents, attachment.Name+"="+string(must(io.ReadAll(reader))))
		reader.Close()
	}
	return contents
}

func TestLibraryImportsNoServerCode(t *testing.T) {
	for dependency := range strings.FieldsSeq(string(must(exec.Command("go", "list", "-deps", ".").Output()))) {
		for _, forbidden := range []string{"internal/httpapi", "internal/server", "spf13/cobra", "prometheus/promhttp"} {
			if strings.HasSuffix(dependency, forbidden) {
				t.Errorf("package coppice depends on %s", dependency)
			}
		}
	}
}

func TestErrors(t *testing.T) {
	db := openDB(t)
	first := must(db.Put("a", "", []byte(`{}`)))
	second := must(db.Put("a", first, []byte(`{"n":2}`)))
	for _, body := range []any{nil, "text", []byte(`{"a":1,"a":2}`), []byte(`{"_id":"b"}`), []byte(`{"_deleted":true}`), []byte(`{"channels":"a"}`), make(chan int)} {
		expectError(t, fmt.Sprintf("Put(%v)", body), getError(db.Put("a", second, body)), coppice.ErrInvalid)
	}
	for _, name := range []string{"Orders", "_auth"} {
		expectError(t, "database "+name, getError(coppice.Open(t.TempDir(), name, coppice.Options{})), coppice.ErrInvalid)
	}
	expectError(t, "negative cache size", getError(coppice.Open(t.TempDir(), "orders", coppice.Options{CacheBytes: -1})), coppice.ErrInvalid)
	expectError(t, "empty id", getError(db.Put("", "", Order{})), coppice.ErrInvalid)
	expectError(t, "malformed parent", getError(db.Put("a", "two", Order{})), coppice.ErrInvalid)
	expectError(t, "delete without a parent", getError(db.Delete("a", "")), coppice.ErrInvalid)
	expectError(t, "create twice", getError(db.Put("a", "", Order{})), coppice.ErrConflict)
	expectError(t, "stale delete", getError(db.Delete("a", first)), coppice.ErrConflict)
	expectError(t, "stale attachment", getError(db.PutAttachment("a", first, "x", "", strings.NewReader("x"))), coppice.ErrConflict)
	expectError(t, "parent of a missing document", getError(db.Put("b", first, Order{})), coppice.ErrConflict)
	expectError(t, "missing attachment", getError(db.DeleteAttachment("a", second, "x")), coppice.ErrNotFound)
	expectError(t, "missing document", getError(db.Get("b")), coppice.ErrNotFound)
	expectError(t, "sync without a link", getError(db.Sync(t.Context(), nil)), coppice.ErrNoLink)
	expectError(t, "link without a URL", db.SetLink(coppice.Link{Upstreams: []string{"hub"}}), coppice.ErrInvalid)
	expectError(t, "unencrypted link", db.SetLink(coppice.Link{Upstreams: []string{"http://hub.invalid"}, Manual: true}), coppice.ErrInvalid)
	must(db.Delete("a", second))
	expectError(t, "deleted document", getError(db.Get("a")), coppice.ErrNotFound)
	expectError(t, "leaves of a deleted document", getError(db.GetLeaves("a")), coppice.ErrNotFound)
	must(0, db.Close())
	expectError(t, "read after Close", getError(db.Get("a")), coppice.ErrClosed)
	expectError(t, "write after Close", getError(db.Put("c", "", Order{})), coppice.ErrClosed)
}

func TestIteratorsSpanPagesAndReopen(t *testing.T) {
	directory := t.TempDir()
	db := must(coppice.Open(directory, "orders", coppice.Options{}))
	edits := []coppice.Edit{{ID: "order", Body: Order{}}, {ID: "order.", Body: Order{}}}
	var expected []string
	for index := range 700 {
		expected = append(expected, fmt.Sprintf("order-%04d", index))
		edits = append(edits, coppice.Edit{ID: expected[index], Body: Order{Status: expected[index]}})
	}
	must(db.Write(edits))
	if second, err := coppice.Open(directory, "orders", coppice.Options{}); err == nil {
		second.Close()
		t.Error("a second Open of the directory succeeded")
	}
	must(0, db.Close())
	db = must(coppice.Open(directory, "orders", coppice.Options{}))
	defer db.Close()

	var listed, changed []string
	for d, err := range db.Documents("order-") {
		var order Order
		must(0, must(d, err).Decode(&order))
		listed = append(listed, order.Status)
	}
	for change, err := range db.Changes(2) {
		changed = append(changed, must(change, err).ID)
	}
	if !slices.Equal(listed, expected) || !slices.Equal(changed, expected) {
		t.Errorf("Documents gave %d and Changes gave %d documents, expected the %d written, in order", len(listed), len(changed), len(expected))
	}
}

func TestEditsAndResolutionKeepAttachments(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	tablets := []*coppice.DB{openLinkedDB(t, serverURL), openLinkedDB(t, serverURL)}
	for index, db := range tablets {
		revision := must(db.Put("a", "", Order{}))
		revision = must(db.PutAttachment("a", revision, "removed", "", strings.NewReader("x")))
		revision = must(db.PutAttachment("a", revision, fmt.Sprint("photo-", index), "image/jpeg", strings.NewReader(fmt.Sprint(index))))
		revision = must(db.DeleteAttachment("a", revision, "removed"))
		must(db.Put("a", revision, Order{Status: "edited"}))
	}
	staleLeaves := must(tablets[1].GetLeaves("a"))
	must(tablets[0].Sync(t.Context(), nil))
	must(tablets[1].Sync(t.Context(), nil))

	expectError(t, "stale leaf set", getError(tablets[1].Resolve(staleLeaves, Order{})), coppice.ErrConflict)
	must(tablets[1].Resolve(must(tablets[1].GetLeaves("a")), Order{Status: "merged"}))
	must(0, tablets[1].Compact(t.Context()))
	for _, db := range slices.Backward(tablets) {
		must(db.Sync(t.Context(), nil))
		if contents, expected := readAttachments(db, "a"), []string{"photo-0=0", "photo-1=1"}; !slices.Equal(contents, expected) {
			t.Errorf("attachments = %v, expected %v", contents, expected)
		}
	}
}

func TestWatchReportsSyncedChangesAndRemovals(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	office, tablet := openLinkedDB(t, serverURL), openDB(t)
	revision := must(office.Put("a", "", Order{Channels: []string{"crew-1"}}))
	must(office.Sync(ctx, nil))
	must(0, tablet.SetLink(coppice.Link{Upstreams: []string{serverURL}, Channels: []string{"crew-1"}}))

	for change, err := range tablet.Watch(ctx, 0) {
		if err != nil {
			expectError(t, "Watch", err, coppice.ErrClosed)
			return
		}
		if change.Removed {
			expectError(t, "removed document", getError(tablet.Get("a")), coppice.ErrNotFound)
			must(0, tablet.Close())
		} else if change.Revision == revision {
			must(office.Put("a", revision, Order{Channels: []string{"crew-2"}}))
			must(office.Sync(ctx, nil))
		} else {
			t.Fatalf("change = %+v, expected revision %s or a removal", change, revision)
		}
	}
	t.Error("Watch ended without an error")
}

func TestRemoveLinkKeepsDocuments(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	db := openLinkedDB(t, serverURL)
	must(db.Put("order-1", "", Order{}))
	must(0, db.RemoveLink())
	expectError(t, "sync without a link", getError(db.Sync(t.Context(), nil)), coppice.ErrNoLink)
	must(db.Get("order-1"))
}

func TestOverrideRecoveryServesARestoredDatabase(t *testing.T) {
	hubURL, stop := startHub()
	defer stop()
	original, restored := t.TempDir(), t.TempDir()
	db := must(coppice.Open(original, "orders", coppice.Options{}))
	must(0, db.SetLink(coppice.Link{Upstreams: []string{hubURL}, Manual: true}))
	first := must(db.Put("a", "", Order{}))
	must(0, db.Close())
	var backup bytes.Buffer
	source := must(store.Open(store.Options{Directory: original}))
	must(0, errors.Join(source.Backup(t.Context(), &backup), source.Close(), store.Restore(&backup, store.Options{Directory: restored})))

	db = must(coppice.Open(restored, "orders", coppice.Options{}))
	expectError(t, "read before the override", getError(db.Get("a")), coppice.ErrNotReady)
	must(0, db.OverrideRecovery())
	must(db.Put("a", first, Order{Status: "done"}))
	must(0, db.Close())
	expectError(t, "override after Close", db.OverrideRecovery(), coppice.ErrClosed)
	db = must(coppice.Open(restored, "orders", coppice.Options{}))
	defer db.Close()
	expectError(t, "read after a restart", getError(db.Get("a")), nil)
}

func TestSyncProgressAndOfflineStatus(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	writer, reader := openLinkedDB(t, serverURL), openLinkedDB(t, serverURL)
	var edits []coppice.Edit
	for index := range 500 {
		edits = append(edits, coppice.Edit{ID: fmt.Sprint(index), Body: Order{}})
	}
	must(writer.Write(edits))
	writer.SetOnline(false)
	expectError(t, "offline sync", getError(writer.Sync(t.Context(), nil)), coppice.ErrOffline)
	if status := must(writer.Status()); status.PendingEdits != len(edits) || status.CaughtUp || !status.LastComplete.IsZero() {
		t.Errorf("offline status = %+v, expected %d pending edits", status, len(edits))
	}
	writer.SetOnline(true)
	must(writer.Sync(t.Context(), nil))

	var last coppice.Progress
	must(reader.Sync(t.Context(), func(progress coppice.Progress) { last = progress }))
	if last.Percent != 100 || last.Downloaded != int64(len(edits)) {
		t.Errorf("last progress = %+v, expected 100%% and %d downloads", last, len(edits))
	}
	if status := must(reader.Status()); status.PendingEdits != 0 || !status.CaughtUp || status.LastComplete.IsZero() || strings.Contains(status.Server, "password") {
		t.Errorf("status = %+v, expected caught up and no password", status)
	}
}

func TestInvalidLinkIsNotStored(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	directory := t.TempDir()
	db := must(coppice.Open(directory, "orders", coppice.Options{}))
	link := coppice.Link{Upstreams: []string{serverURL}, Channels: []string{"crew-1\n"}, Manual: true}
	expectError(t, "channel with a line break", db.SetLink(link), coppice.ErrInvalid)
	must(0, db.Close())
	db, err := coppice.Open(directory, "orders", coppice.Options{})
	if err != nil {
		t.Fatalf("Open() after a refused link = %v, expected nil", err)
	}
	defer db.Close()
	expectError(t, "sync after a refused link", getError(db.Sync(t.Context(), nil)), coppice.ErrNoLink)
}

func TestSyncRepairsADamagedAttachment(t *testing.T) {
	serverURL, stop := startHub()
	defer stop()
	directory := t.TempDir()
	db := must(coppice.Open(directory, "orders", coppice.Options{}))
	defer db.Close()
	must(0, db.SetLink(coppice.Link{Upstreams: []string{serverURL}, Manual: true}))
	must(db.PutAttachment("a", must(db.Put("a", "", Order{})), "photo", "", strings.NewReader("intact")))
	must(db.Sync(t.Context(), nil))

	path := must(filepath.Glob(filepath.Join(directory, "blobs", "*", "??", "*")))[0]
	must(0, os.WriteFile(path, bytes.Replace(must(os.ReadFile(path)), []byte("intact"), []byte("broken"), 1), 0o600))
	reader := must(db.OpenAttachment(must(db.Get("a")), "photo"))
	defer reader.Close()
	expectError(t, "damaged attachment", getError(io.ReadAll(reader)), coppice.ErrCorruption)

	must(db.Sync(t.Context(), nil))
	if contents := readAttachments(db, "a"); !slices.Equal(contents, []string{"photo=intact"}) {
		t.Errorf("attachments = %v, expected the repaired photo", contents)
	}
}
