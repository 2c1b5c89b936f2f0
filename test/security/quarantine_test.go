package security_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/httpapi"
	"github.com/portmere/coppice/internal/node"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
)

// waitForQuarantine waits until n has one pending record of each of documentIDs and no other, and returns their ids by document.
func (f *securedFleet) waitForQuarantine(n *cluster.Node, documentIDs ...string) (recordIDs map[string]string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		var page httpapi.QuarantinePage
		require.NoError(f.t, json.Unmarshal([]byte(f.runOn(n, "", "quarantine", "list", databaseName, "--json")), &page))
		recordIDs = map[string]string{}
		for _, row := range page.Rows {
			recordIDs[row.DocumentID] = row.ID
		}
		if len(page.Rows) != len(documentIDs) || slices.ContainsFunc(documentIDs, func(id string) bool { return recordIDs[id] == "" }) {
			return fmt.Errorf("%s has the pending records %+v, expected those of %v", n.Name, page.Rows, documentIDs)
		}
		return nil
	})
	return recordIDs
}

func TestAdministratorInspectsReleasesAndDiscardsTheQuarantine(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	first, edits := map[string]string{}, map[string]string{}
	for _, id := range []string{"released", "moved", "discarded"} {
		first[id] = f.putDocument(f.hub1, id, "", "open", "crew-1")
		f.waitForLeaves(f.tablet1, id, first[id])
		edits[id] = f.putPhoto(f.tablet1, id, first[id], "pixels of "+id, "crew-2")
	}
	records := f.waitForQuarantine(f.hub2, "released", "moved", "discarded")
	f.waitForQuarantine(f.hub1, "released", "moved", "discarded")
	f.waitForSyncStatus(f.tablet1, func(status node.SyncStatus) bool { return len(status.Refused) == 3 })

	metrics, err := f.hub2.Client().Do(t.Context(), http.MethodGet, "/metrics", "", nil)
	require.NoError(t, err)
	defer metrics.Body.Close()
	if text, _ := io.ReadAll(metrics.Body); !strings.Contains(string(text), `coppice_pending_records{database="orders"} 3`) {
		t.Error("the metric coppice_pending_records is not 3")
	}
	var record httpapi.QuarantineRecord
	require.NoError(t, json.Unmarshal([]byte(f.runOn(f.hub2, "", "quarantine", "show", databaseName, records["moved"])), &record))
	if fmt.Sprint(record.Senders, record.CurrentChannels, record.ClaimedChannels) != "[tablet-1 depot-1] [crew-1] [crew-2]" ||
		len(record.Leaves) != 1 || !strings.Contains(string(record.Leaves[0]), edits["moved"]) || !strings.Contains(record.Reason, `"crew-2"`) {
		t.Errorf("the record is %+v, expected the move of tablet-1 from crew-1 to crew-2", record)
	}
	sha := fmt.Sprintf("%x", sha256.Sum256([]byte("pixels of moved")))
	if content := f.runOn(f.hub2, "", "quarantine", "show", databaseName, records["moved"], sha, "-"); content != "pixels of moved" {
		t.Errorf("the record's attachment is %q", content)
	}

	f.runOn(f.hub1, "", "quarantine", "release", databaseName, records["released"])
	f.runOn(f.hub2, "", "quarantine", "release", databaseName, records["moved"], "--accept-move")
	f.runOn(f.hub2, "", "quarantine", "discard", databaseName, records["discarded"])
	f.waitForLeaves(f.tablet2, "moved", edits["moved"])
	f.waitForLeaves(f.hub2, "released", edits["released"])
	for _, server := range []*cluster.Node{f.hub1, f.hub2, f.depot} {
		f.waitForQuarantine(server)
	}
	f.waitForSyncStatus(f.tablet1, func(status node.SyncStatus) bool {
		return len(status.Refused) == 1 && status.Refused[0].ID == "discarded" && strings.Contains(status.Refused[0].Reason, "discarded it")
	})
	f.waitForLeaves(f.tablet1, "moved")
	f.waitForLeaves(f.tablet2, "released")
	f.waitForLeaves(f.tablet1, "discarded", edits["discarded"])
	f.waitForLeaves(f.hub1, "discarded", first["discarded"])
}

func TestQuarantineListsPagesAndRefusesBadInput(t *testing.T) {
	t.Parallel()
	f := startHub(t)
	f.node.SetAuthenticator(f.authenticator)
	for index, name := range []string{"tablet", "tablet", "colleague"} {
		f.requireStatus(403, f.getHeader(name), "PUT", fmt.Sprint("/orders/new-", index, "?new_edits=false"), `{"_rev":"1-a","channels":["typo"]}`)
	}
	listPage := func(query string) (page httpapi.QuarantinePage) {
		require.NoError(t, json.Unmarshal([]byte(f.requireStatus(200, f.admin, "GET", "/orders/_quarantine?"+query, "").body), &page))
		return page
	}
	first := listPage("limit=2")
	if first.TotalRows != 3 || len(first.Rows) != 2 || first.Next == nil {
		t.Fatalf("the first page is %+v, expected 2 of 3 rows", first)
	}
	if last := listPage("limit=1&after=" + *first.Next); len(last.Rows) != 1 || last.Next != nil || last.Rows[0].ID <= *first.Next {
		t.Errorf("the last page is %+v, expected the third row", last)
	}
	if page := listPage("sender=tablet&document=new-1"); page.TotalRows != 1 || page.Rows[0].DocumentID != "new-1" {
		t.Errorf("the filtered page is %+v, expected the record of new-1", page)
	}
	path := "/orders/_quarantine/" + first.Rows[0].ID
	f.requireStatus(400, f.admin, "GET", "/orders/_quarantine?limit=0", "")
	f.requireStatus(400, f.admin, "GET", path+"/photo", "")
	f.requireStatus(404, f.admin, "GET", fmt.Sprintf("%s/%x", path, f.loadState("foreign").Winner().Attachments[0].SHA256), "")
	f.requireStatus(400, f.admin, "POST", path+"/_release?accept_move=yes", "")
	f.requireStatus(200, f.admin, "DELETE", path, "")
	f.requireStatus(404, f.admin, "POST", path+"/_release", "")
	f.requireStatus(404, f.admin, "GET", path, "")
}

// The depot does not hold crew-7, and may not speak for a device that does not list it.
func TestMoveThroughAnUnlistedDepotWaitsUntilItsAuthorReachesAHub(t *testing.T) {
	t.Parallel()
	f := startSecuredFleet(t)
	token := f.runOn(f.hub1, "", "credential", "issue", "roaming", "--database", databaseName, "--read", "crew-7", "--write", "crew-7,crew-8")
	link := &f.tablet1.Config.Links[0]
	link.Channels, link.Upstreams = []string{"crew-7"}, []string{f.hub1.URL()}
	f.installToken(f.tablet1, token)
	first := map[string]string{}
	for _, id := range []string{"edited", "moved"} {
		first[id] = f.putDocument(f.hub1, id, "", "open", "crew-7")
		f.waitForLeaves(f.tablet1, id, first[id])
	}
	link.Upstreams = []string{f.depot.URL()}
	require.NoError(t, f.tablet1.Restart(t.Context()))
	moved := f.putDocument(f.tablet1, "moved", first["moved"], "done", "crew-8")
	f.waitForLeaves(f.hub2, "edited", f.putDocument(f.tablet1, "edited", first["edited"], "done", "crew-7"))
	f.waitForQuarantine(f.hub2, "moved")
	f.waitForRefusal(f.tablet1, "moved")
	f.waitForLeaves(f.hub2, "moved", first["moved"])

	link.Upstreams = []string{f.hub1.URL()}
	require.NoError(t, f.tablet1.Restart(t.Context()))
	f.waitForLeaves(f.hub2, "moved", moved)
	for _, server := range []*cluster.Node{f.hub1, f.hub2, f.depot} {
		f.waitForQuarantine(server)
	}
}
