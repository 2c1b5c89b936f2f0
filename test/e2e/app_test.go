//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/portmere/coppice"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// startSecuredHub starts a hub whose certificate has a private authority.
func startSecuredHub(t *testing.T) *cluster.Node {
	t.Helper()
	c, fleet := addFleet(t, 1, 0, 0)
	hub := fleet.Hubs[0]
	hub.Config.TLS = nameCertificateFiles(t)
	writeCertificates(t, hub.Config.TLS, "127.0.0.1")
	require.NoError(t, c.Start(t.Context()))
	return hub
}

func issueEnrollment(t *testing.T, hub *cluster.Node, name string) string {
	t.Helper()
	return runOnNode(t, hub, 0, "credential", "issue", name, "--database", database, "--read", "crew-1", "--write", "crew-1", "--upstream", hub.URL())
}

func openApp(t *testing.T, directory, name string) *coppice.DB {
	t.Helper()
	db, err := coppice.Open(directory, name, coppice.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return db
}

func waitForUploadState(t *testing.T, db *coppice.DB, id string, expected coppice.UploadState) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if status, err := db.GetUploadStatus(id); err != nil || status.State != expected || (status.Reason != "") != (expected == coppice.UploadRefused) {
			return fmt.Errorf("GetUploadStatus(%q) = %+v, %w, expected %s", id, status, err, expected)
		}
		return nil
	})
}

func TestEnrolledAppReportsUploadsAndRevocation(t *testing.T) {
	t.Parallel()
	hub := startSecuredHub(t)
	enrollment, db := issueEnrollment(t, hub, "tablet-1"), openApp(t, t.TempDir(), database)
	for _, invalid := range []string{"", enrollment[:len(enrollment)/2], strings.TrimPrefix(enrollment, "coppice1:")} {
		require.ErrorIs(t, db.Enroll(invalid), coppice.ErrInvalid)
	}
	require.ErrorIs(t, openApp(t, t.TempDir(), "other").Enroll(enrollment), coppice.ErrInvalid)

	const body = `{"channels":["crew-1"]}`
	failure := errors.New("the camera failed")
	photos := []coppice.NewAttachment{{Name: "a.jpg", Content: strings.NewReader("first")}, {Name: "b.jpg", Content: iotest.ErrReader(failure)}}
	_, err := db.Save("own", "", []byte(body), photos...)
	require.ErrorIs(t, err, failure)
	_, err = db.GetUploadStatus("own")
	require.ErrorIs(t, err, coppice.ErrNotFound)
	photos[0].Content, photos[1].Content = strings.NewReader("first"), strings.NewReader("second")
	revision, err := db.Save("own", "", []byte(body), photos...)
	require.NoError(t, err)
	_, err = db.Put("foreign", "", []byte(`{"channels":["crew-2"]}`))
	require.NoError(t, err)
	waitForUploadState(t, db, "own", coppice.UploadPending)

	runOnNode(t, hub, 0, "put", database, "pulled", body)
	require.NoError(t, db.Enroll(" "+enrollment[:70]+"\r\n"+enrollment[70:]+"\n")) // as wrapped in a mail
	waitForUploadState(t, db, "own", coppice.Uploaded)
	waitForUploadState(t, db, "pulled", coppice.Uploaded)
	waitForUploadState(t, db, "foreign", coppice.UploadRefused)
	expectText(t, runOnNode(t, hub, 0, "get", database, "own"), `"_rev": "1-`, "a.jpg", "b.jpg")

	runOnNode(t, hub, 0, "credential", "revoke", "tablet-1")
	clustertest.WaitUntil(t, func() error {
		if status, err := db.Status(); err != nil || !errors.Is(status.Err, coppice.ErrRevoked) {
			return fmt.Errorf("status %+v, %w, expected ErrRevoked", status, err)
		}
		return nil
	})
	_, err = db.Save("own", revision, []byte(body), coppice.NewAttachment{Name: "a.jpg"})
	require.NoError(t, err)
	_, err = db.Sync(t.Context(), nil)
	require.ErrorIs(t, err, coppice.ErrRevoked)
	waitForUploadState(t, db, "own", coppice.UploadPending)

	require.NoError(t, db.Enroll(issueEnrollment(t, hub, "tablet-1")))
	waitForUploadState(t, db, "own", coppice.Uploaded)
	if text := runOnNode(t, hub, 0, "get", database, "own"); strings.Contains(text, "a.jpg") || !strings.Contains(text, "b.jpg") {
		t.Errorf("document = %s, expected only the attachment b.jpg", text)
	}
}

func TestEnrollKeepsOnDemandSettings(t *testing.T) {
	t.Parallel()
	enrollment, db := issueEnrollment(t, startSecuredHub(t), "tablet-1"), openApp(t, t.TempDir(), database)
	link, err := db.ParseEnrollment(enrollment)
	require.NoError(t, err)
	link.OnDemand, link.AttachmentBudgetBytes = true, 1<<20
	require.NoError(t, db.SetLink(link))
	require.NoError(t, db.Enroll(enrollment))
	if status, err := db.Status(); err != nil || !status.Attachments.OnDemand || status.Attachments.BudgetBytes != 1<<20 {
		t.Errorf("attachment status = %+v, %v, expected OnDemand with BudgetBytes of 1 MiB", status.Attachments, err)
	}
}

func TestExampleAppWorksOfflineAndSyncs(t *testing.T) {
	t.Parallel()
	hub, directory := startSecuredHub(t), t.TempDir()
	binary := filepath.Join(directory, "inspector")
	if output, err := exec.Command("go", "build", "-C", "../../examples/inspector", "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("build the example: %v\n%s", err, output)
	}
	runApp := func(device, stdin string, arguments ...string) string {
		command := exec.Command(binary, append([]string{"-data", filepath.Join(directory, device)}, arguments...)...)
		command.Stdin = strings.NewReader(stdin)
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("inspector %v: %v\n%s", arguments, err, output)
		}
		return string(output)
	}
	runOnNode(t, hub, 0, "put", database, "order-1", `{"channels":["crew-1"],"status":"open","due":"2027-01-08"}`)
	for _, device := range []string{"first", "second"} {
		runApp(device, issueEnrollment(t, hub, device), "enroll")
		runApp(device, "", "sync")
		runApp(device, "", "note", "order-1", "from "+device, writeTemporaryFile(t, device))
	}
	runApp("first", "", "sync")
	expectText(t, runApp("second", "", "sync"), "Merged the notes of order-1")
	runApp("first", "", "sync")
	expectText(t, runApp("first", "", "jobs", "2027-01-08"), "from first", "from second", "2 photos", "uploaded")

	// The offline notes win over a reassignment, a cancellation and a deletion, which only the dispatcher may undo.
	revisions := map[string]string{}
	for _, id := range []string{"moved", "cancelled", "deleted"} {
		revisions[id] = strings.TrimSpace(runOnNode(t, hub, 0, "put", database, id, `{"channels":["crew-1"]}`))
	}
	runApp("first", "", "sync")
	for _, id := range []string{"moved", "moved", "cancelled", "cancelled", "deleted"} {
		runApp("first", "", "note", id, "offline")
	}
	runOnNode(t, hub, 0, "put", database, "moved", `{"channels":["crew-1","crew-2"]}`, "--rev", revisions["moved"])
	runOnNode(t, hub, 0, "put", database, "cancelled", `{"channels":["crew-1"],"status":"cancelled"}`, "--rev", revisions["cancelled"])
	runOnNode(t, hub, 0, "delete", database, "deleted", "--rev", revisions["deleted"])
	runApp("first", "", "sync")
	runApp("second", "", "sync")
	expectText(t, runOnNode(t, hub, 0, "conflicts", database), "moved\t", "cancelled\t", "deleted\t")
}

func TestPinWithoutANameCoversTheDocument(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 1)
	tablet := fleet.Tablets[0]
	require.NoError(t, c.Start(t.Context()))
	runOnNode(t, tablet, 0, "sync", database)
	runOnNode(t, tablet, 0, "put", database, "order", fmt.Sprintf(`{"channels":[%q]}`, tablet.Config.Links[0].Channels[0]))
	for _, step := range [][2]string{{"pin", "order"}, {"unpin", ""}} {
		runOnNode(t, tablet, 0, "attachments", step[0], database, "order")
		if listed := runOnNode(t, tablet, 0, "attachments", "pins", database); listed != step[1] {
			t.Errorf("pins after %s = %q, expected %q", step[0], listed, step[1])
		}
	}
}

func TestFindAndIndexCommands(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 1, 0, 1)
	hub, tablet := fleet.Hubs[0], fleet.Tablets[0]
	require.NoError(t, c.Start(t.Context()))
	_, crew := cluster.FormatChannels(0)
	var lines strings.Builder
	for number := range 60 {
		fmt.Fprintf(&lines, `{"_id":"job-%d","channels":[%q],"status":%q,"due":%d}`+"\n", number, crew, []string{"open", "done"}[number%2], number)
	}
	runOnNode(t, hub, 0, "import", database, writeTemporaryFile(t, lines.String()))
	if count := strings.Count(runOnNode(t, hub, 0, "find", database, `{"status":"open"}`), `"_rev"`); count != 30 {
		t.Errorf("find printed %d documents, expected 30", count)
	}
	sorted := []string{"find", database, `{"status":"open"}`, "--sort", "due", "--descending", "--fields", "due", "--limit", "2"}
	expectText(t, runOnNode(t, hub, 2, sorted...), "No index exists")
	runOnNode(t, hub, 2, "find", database, `{status}`)
	runOnNode(t, hub, 2, "find", database, `{}`, "--index", "absent")

	runOnNode(t, hub, 0, "index", "create", database, "by-due", "status", "due", "--channels", crew)
	runOnNode(t, hub, 0, "index", "create", database, "for-reports", "status")
	runOnNode(t, tablet, 0, "sync", database)
	for _, n := range []*cluster.Node{hub, tablet} {
		expectText(t, runOnNode(t, n, 0, sorted...), `{"due":58}`+"\n"+`{"due":56}`)
		expectText(t, runOnNode(t, n, 0, append(sorted, "--explain")...), `"name": "by-due"`)
		if listing := runOnNode(t, n, 0, "index", "list", database); strings.Contains(listing, "for-reports") != (n == hub) {
			t.Errorf("indexes of %s, of which only the hub has for-reports:\n%s", n.Name, listing)
		}
	}
	var upload struct {
		State string `json:"state"`
	}
	require.NoError(t, tablet.Client().DoJSON(t.Context(), http.MethodGet, "/orders/_upload_status/job-1", nil, &upload))
	expectText(t, upload.State, "uploaded")
	runOnNode(t, hub, 0, "index", "delete", database, "by-due")
	runOnNode(t, hub, 3, "index", "delete", database, "by-due")
	runOnNode(t, tablet, 0, "sync", database)
	runOnNode(t, tablet, 2, sorted...)
}

func TestDetachedRestoreDoesNotSync(t *testing.T) {
	t.Parallel()
	c, fleet := addFleet(t, 2, 0, 0)
	copied, peer := fleet.Hubs[0], fleet.Hubs[1]
	require.NoError(t, c.Start(t.Context()))
	revision := runOnNode(t, copied, 0, "put", database, "order", `{"state":"old"}`)
	backupPath := filepath.Join(t.TempDir(), "hub.backup")
	runOnNode(t, copied, 0, "backup", backupPath)
	runOnNode(t, copied, 0, "put", database, "order", `{"state":"new"}`, "--rev", revision)
	require.NoError(t, copied.Client().Sync(t.Context(), database))
	require.NoError(t, copied.Kill())
	require.NoError(t, os.RemoveAll(copied.Config.Data))
	runOnNode(t, copied, 0, "restore", backupPath, "--detach")

	expectText(t, runOnNode(t, copied, 1, "serve"), "--detach") // with the links of production
	copied.Config.Links = []config.Link{}
	require.NoError(t, copied.Start(t.Context()))
	runOnNode(t, copied, 0, "put", database, "experiment", `{}`)
	if err := peer.Client().Sync(t.Context(), database); err == nil || !strings.Contains(err.Error(), "--detach") {
		t.Errorf("sync with the copy: %v, expected a refusal", err)
	}
	runOnNode(t, copied, 3, "sync", database)
	expectText(t, runOnNode(t, copied, 0, "get", database, "order"), "old")
	runOnNode(t, peer, 3, "get", database, "experiment")

	// The peer dials the copy when it starts, and must not take the refusal for one of its credential.
	require.NoError(t, peer.Stop(t.Context()))
	launchWithoutWitness(t, peer)
	runOnNode(t, peer, 0, "override-recovery", database)
	expectText(t, getResponseText(t, peer, "/_up"), `"ok"`)
	if response, err := copied.Client().Do(t.Context(), http.MethodPost, "/_renew", "", nil); err == nil {
		response.Body.Close()
		t.Error("POST /_renew on the copy succeeded, expected a refusal")
	} else {
		expectText(t, err.Error(), "--detach")
	}
}
