//go:build upgrade

package upgrade

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/test/clustertest"
	"github.com/portmere/coppice/test/require"
	"github.com/portmere/coppice/test/workload"
)

const (
	orderCount           = 40 // per node and round; a few rounds make the servers train a codebook
	branchCount          = 50 // per node and round, in one document
	largeBodyBytes       = 2500 << 10
	largeAttachmentBytes = 400 << 10
)

type attachment struct {
	ContentType string `json:"content_type"`
	Data        []byte `json:"data"`
}

type revision struct {
	ID          string                `json:"_id"`
	Revision    string                `json:"_rev,omitempty"`
	Deleted     bool                  `json:"_deleted,omitzero"`
	Attachments map[string]attachment `json:"_attachments,omitempty"`
	Channels    []string              `json:"channels"`
	Text        string                `json:"text"`
}

type expectedDocument struct {
	channel string
	leaves  map[string]revision
	// isVerified tells that every node has been compared with the document since its last write.
	isVerified bool
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.Read(data) // never fails
	return data
}

// newEdit returns a revision with a unique body that extends parent.
func newEdit(id, parent string) revision {
	return revision{ID: id, Revision: parent, Channels: []string{sharedChannel}, Text: rand.Text()}
}

// writeRevisions returns the id of the last revision. With newEdits, each Revision names a parent.
func (f *fleet) writeRevisions(n *cluster.Node, newEdits bool, revisions ...revision) string {
	f.t.Helper()
	var results []client.WriteResult
	f.sendRequest(n, http.MethodPost, client.JoinPath(database, "_bulk_docs"), map[string]any{"docs": revisions, "new_edits": newEdits}, &results)
	for _, result := range results {
		if result.Error != "" {
			f.t.Fatalf("write on %s: %+v", describeNode(n), result)
		}
	}
	for index := range revisions {
		written := &revisions[index]
		if f.expected[written.ID] == nil {
			f.expected[written.ID] = &expectedDocument{leaves: map[string]revision{}}
		}
		document := f.expected[written.ID]
		if newEdits {
			delete(document.leaves, written.Revision)
			written.Revision = results[index].Revision
		}
		document.leaves[written.Revision], document.channel, document.isVerified = *written, written.Channels[0], false
	}
	return revisions[len(revisions)-1].Revision
}

// writeEveryKind writes on n one document or more of each kind that the protocol treats differently.
func (f *fleet) writeEveryKind(n *cluster.Node, roundName string) {
	prefix := roundName + "-" + n.Name
	var edits, branches []revision
	for index := range orderCount {
		order := newEdit(fmt.Sprint(prefix, "-order-", index), "")
		order.Text = string(workload.AppendBody(nil, 1, uint64(len(f.expected)+index), 0, nil))
		edits = append(edits, order)
	}
	large, photos := newEdit(prefix+"-large", ""), newEdit(prefix+"-photos", "")
	large.Text = hex.EncodeToString(generateBytes(largeBodyBytes / 2))
	photos.Attachments = map[string]attachment{"small": {"image/jpeg", generateBytes(200)}, "large": {"image/jpeg", generateBytes(largeAttachmentBytes)}}
	tombstone := newEdit(prefix+"-deleted", f.writeRevisions(n, true, append(edits, large, photos, newEdit(prefix+"-deleted", ""))...))
	tombstone.Deleted = true
	f.writeRevisions(n, true, tombstone)
	for range branchCount {
		branches = append(branches, newEdit("wide", "1-"+hex.EncodeToString(generateBytes(16))))
	}
	f.writeRevisions(n, false, branches...)
}

// extendPastPruning edits a document that has at most one leaf until that leaf is pruned.
func (f *fleet) extendPastPruning(n *cluster.Node, id string) {
	var parent string
	if document := f.expected[id]; document != nil {
		parent = slices.Collect(maps.Keys(document.leaves))[0]
	}
	for range 2 * revsLimit {
		parent = f.writeRevisions(n, true, newEdit(id, parent))
	}
}

// runRound makes every node write while disconnected, and requires that all of it arrives everywhere.
func (f *fleet) runRound(name string) {
	contested := f.writeRevisions(f.nodes[0], true, newEdit(name+"-contested", ""))
	var reassignments []revision
	for _, n := range f.nodes {
		id := name + "-reassigned-by-" + n.Name
		reassignment := newEdit(id, f.writeRevisions(f.nodes[0], true, newEdit(id, "")))
		reassignment.Channels = []string{otherChannel}
		reassignments = append(reassignments, reassignment)
	}
	f.waitUntilConverged()

	f.setOnline(false)
	for index, n := range f.nodes {
		f.writeEveryKind(n, name)
		f.extendPastPruning(n, "hot-"+n.Name)
		f.writeRevisions(n, true, newEdit(name+"-contested", contested), reassignments[index])
	}
	f.setOnline(true)
	f.waitUntilConverged()
	for _, hub := range f.nodes[:2] {
		f.checkRevocation(hub, name+"-spare-"+hub.Name)
	}
}

// checkRevocation requires that every server accepts a credential of hub until hub revokes it.
func (f *fleet) checkRevocation(hub *cluster.Node, name string) {
	token := f.issueToken(hub, name)
	f.waitForTokenStatus(token, http.StatusOK)
	f.sendRequest(hub, http.MethodDelete, client.JoinPath("_credentials", name), nil, nil)
	f.waitForTokenStatus(token, http.StatusUnauthorized)
}

// issueToken returns the token of a new tablet that holds sharedChannel.
func (f *fleet) issueToken(hub *cluster.Node, name string) string {
	var issued struct {
		Credentials []struct {
			Token string `json:"token"`
		} `json:"credentials"`
	}
	request := fmt.Appendf(nil, `{"credentials":[{"name":%q,"role":"tablet","grants":{%q:{"read":[%[3]q],"write":[%[3]q]}}}]}`, name, database, sharedChannel)
	f.sendRequest(hub, http.MethodPost, "/_credentials", request, &issued)
	return issued.Credentials[0].Token
}

func (f *fleet) newDeviceClient(server *cluster.Node, token string) *client.Client {
	tlsConfig, err := server.Config.TLS.LoadClientConfig()
	require.NoError(f.t, err)
	device, err := client.New(client.Options{URL: server.URL(), Token: token, TLS: tlsConfig})
	require.NoError(f.t, err)
	f.t.Cleanup(device.CloseIdleConnections)
	return device
}

// waitForTokenStatus waits until every server answers a request with token with expectedStatus.
func (f *fleet) waitForTokenStatus(token string, expectedStatus int) {
	for _, n := range f.listServers() {
		f.waitForTokenStatusOn(n, token, expectedStatus)
	}
}

func (f *fleet) waitForTokenStatusOn(n *cluster.Node, token string, expectedStatus int) {
	device := f.newDeviceClient(n, token)
	clustertest.WaitUntil(f.t, func() error {
		err := device.DoJSON(f.t.Context(), http.MethodGet, client.JoinPath(database), nil, nil)
		if err == nil && expectedStatus == http.StatusOK || remote.GetStatusCode(err) == expectedStatus {
			return nil
		}
		return fmt.Errorf("token on %s: expected status %d, got error %w", describeNode(n), expectedStatus, err)
	})
}

// waitUntilConverged compares every node with the documents written since its last call, and
// requires that every node reports having caught up.
func (f *fleet) waitUntilConverged() {
	f.t.Helper()
	for id, document := range f.expected {
		if !document.isVerified {
			for _, n := range f.nodes {
				f.waitForDocument(n, id)
			}
		}
		document.isVerified = true
	}
	for _, n := range f.nodes {
		clustertest.WaitUntil(f.t, func() error {
			var status map[string]any
			f.sendRequest(n, http.MethodGet, client.JoinPath(database, "_sync_status"), nil, &status)
			if status["caught_up"] != true || status["pending_edits"] != 0.0 {
				return fmt.Errorf("%s has not caught up: %v", describeNode(n), status)
			}
			return nil
		})
	}
}

// waitForDocument logs every node's tree of id if n does not reach the expected leaves.
func (f *fleet) waitForDocument(n *cluster.Node, id string) {
	f.t.Helper()
	isEqual := false
	defer func() {
		for index := 0; !isEqual && index < len(f.nodes); index++ {
			var tree any
			err := f.nodes[index].Client().DoJSON(f.t.Context(), http.MethodGet, client.JoinPath(database, "_tree", id), nil, &tree)
			f.t.Logf("tree on %s: %v, %v", describeNode(f.nodes[index]), tree, err)
		}
	}()
	clustertest.WaitUntil(f.t, func() error { return f.compareDocument(n, database, id) })
	isEqual = true
}

func (f *fleet) compareDocument(n *cluster.Node, databaseName, id string) error {
	var rows []struct {
		Leaf revision `json:"ok"`
	}
	err := n.Client().DoJSON(f.t.Context(), http.MethodGet, client.JoinPath(databaseName, id)+"?open_revs=all&attachments=true", nil, &rows)
	if err != nil && remote.GetStatusCode(err) != http.StatusNotFound {
		return fmt.Errorf("read %s on %s: %w", id, describeNode(n), err)
	}
	actual, expected := map[string]revision{}, f.expected[id].leaves
	for _, row := range rows {
		actual[row.Leaf.Revision] = row.Leaf
	}
	if channels := n.Config.Links[0].Channels; channels != nil && !slices.Contains(channels, f.expected[id].channel) {
		expected = map[string]revision{}
	}
	if !reflect.DeepEqual(actual, expected) {
		return fmt.Errorf("the leaves of %s on %s or their content differ: got %v, expected %v",
			id, describeNode(n), slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
	return nil
}
