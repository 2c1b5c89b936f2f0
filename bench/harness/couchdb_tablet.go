package harness

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/workload"
)

const couchDBBatchSize = 1000

// CouchDBTablet speaks CouchDB's replication protocol from memory, with the fewest requests that
// the protocol allows. It has no storage and no process of its own, and it does not offer pulled
// revisions back, all of which favours CouchDB.
type CouchDBTablet struct {
	// Node has the tablet's name and a client of its upstream.
	Node
	Credentials client.Options
	Crew        *workload.Crew

	replica workload.Replica
	// unpushed are the leaves written since the checkpoint; loaded are those from the first sync.
	unpushed, loaded []workload.Edit
	// serverID is the UUID of the server that issued sequence.
	serverID, sequence string
	traffic            Traffic
}

// SetUpstreams implements Tablet. There is no failover.
func (t *CouchDBTablet) SetUpstreams(_ context.Context, urls []string) (err error) {
	t.Credentials.URL = urls[0]
	t.Client, err = client.New(t.Credentials)
	return err
}

// SyncFirst implements Tablet. It computes the documents instead of reading them, to keep set-up short.
func (t *CouchDBTablet) SyncFirst(ctx context.Context, crew *workload.Crew) error {
	defer t.CloseIdleConnections()
	t.loaded, t.replica = crew.ListEdits(workload.Author{}), workload.Replica{}
	t.recordLeaves(crew, t.loaded)
	var database struct {
		Sequence string `json:"update_seq"`
	}
	if err := t.exchange(ctx, http.MethodGet, t.GetDatabasePath(crew.Index), nil, &database); err != nil {
		return err
	}
	var err error
	t.sequence = database.Sequence
	t.serverID, err = t.readServerID(ctx)
	return err
}

// WriteEdits implements Tablet.
func (t *CouchDBTablet) WriteEdits(_ context.Context, crew *workload.Crew, edits []workload.Edit) error {
	t.unpushed = edits
	t.recordLeaves(crew, edits)
	return nil
}

func (t *CouchDBTablet) recordLeaves(crew *workload.Crew, edits []workload.Edit) {
	for _, edit := range edits {
		hash := crew.HashRevision(edit.Document, edit.Author, edit.Generation)
		t.replica[edit.Document.ID] = []workload.Leaf{{Revision: formatRevision(crew, edit), ContentHash: hash}}
	}
}

// ReadReplica implements Tablet.
func (t *CouchDBTablet) ReadReplica(context.Context, int) (workload.Replica, error) {
	return maps.Clone(t.replica), nil
}

// CatchUp implements Tablet: read the checkpoint, push, pull, write the checkpoint.
func (t *CouchDBTablet) CatchUp(ctx context.Context) (Traffic, error) {
	t.traffic = Traffic{}
	defer t.CloseIdleConnections()
	serverID, err := t.readServerID(ctx)
	if err != nil {
		return t.traffic, err
	}
	checkpointPath := t.GetDatabasePath(t.Crew.Index) + "/_local/" + t.Name
	if err := t.exchange(ctx, http.MethodGet, checkpointPath, nil, nil); err != nil && !isNotFound(err) {
		return t.traffic, err
	}
	offers := t.unpushed
	if serverID != t.serverID {
		t.sequence = "0"
		for _, edit := range t.loaded {
			if t.hasLeaf(edit.Document.ID, formatRevision(t.Crew, edit)) {
				offers = append(offers, edit)
			}
		}
	}
	for batch := range slices.Chunk(offers, couchDBBatchSize) {
		if err := t.push(ctx, batch); err != nil {
			return t.traffic, err
		}
	}
	for hasMore := true; hasMore; {
		if hasMore, err = t.pull(ctx); err != nil {
			return t.traffic, err
		}
	}
	t.serverID, t.unpushed = serverID, nil
	err = t.exchange(ctx, http.MethodPut, checkpointPath, map[string]string{"last_seq": t.sequence}, nil)
	return t.traffic, err
}

func (t *CouchDBTablet) readServerID(ctx context.Context) (string, error) {
	var server struct {
		UUID string `json:"uuid"`
	}
	err := t.exchange(ctx, http.MethodGet, "/", nil, &server)
	return server.UUID, err
}

func (t *CouchDBTablet) push(ctx context.Context, edits []workload.Edit) error {
	offers := map[string][]string{}
	for _, edit := range edits {
		offers[edit.Document.ID] = []string{formatRevision(t.Crew, edit)}
	}
	var missing map[string]struct{}
	if err := t.exchange(ctx, http.MethodPost, t.GetDatabasePath(t.Crew.Index)+"/_revs_diff", offers, &missing); err != nil || len(missing) == 0 {
		return err
	}
	edits = slices.DeleteFunc(slices.Clone(edits), func(edit workload.Edit) bool {
		_, isMissing := missing[edit.Document.ID]
		return !isMissing
	})
	body := encodeReplicated(t.Crew, edits)
	t.traffic.RequestCount++
	t.traffic.BytesSent += int64(len(body))
	t.traffic.PushedCount += int64(len(edits))
	_, err := t.sendBulkDocuments(ctx, t.Crew.Index, body)
	return err
}

func (t *CouchDBTablet) pull(ctx context.Context) (hasMore bool, err error) {
	path, limit := t.GetDatabasePath(t.Crew.Index), strconv.Itoa(couchDBBatchSize)
	var changes changesResponse
	query := "/_changes?style=all_docs&limit=" + limit + "&seq_interval=" + limit + "&since=" + url.QueryEscape(t.sequence)
	if err := t.exchange(ctx, http.MethodGet, path+query, nil, &changes); err != nil {
		return false, err
	}
	var missing []revisionReference
	for _, row := range changes.Results {
		for _, change := range row.Changes {
			if !t.hasRevision(row.ID, change.Revision) {
				missing = append(missing, revisionReference{row.ID, change.Revision})
			}
		}
	}
	var bodies bulkGetResponse
	if len(missing) > 0 {
		if err := t.exchange(ctx, http.MethodPost, path+"/_bulk_get?revs=true&latest=true", map[string]any{"docs": missing}, &bodies); err != nil {
			return false, err
		}
	}
	for _, result := range bodies.Results {
		for _, document := range result.Documents {
			t.merge(result.ID, document.Found)
		}
	}
	return len(changes.Results) == couchDBBatchSize, json.Unmarshal(changes.LastSequence, &t.sequence)
}

func (t *CouchDBTablet) hasLeaf(id, revision string) bool {
	return slices.ContainsFunc(t.replica[id], func(leaf workload.Leaf) bool { return leaf.Revision == revision })
}

// hasRevision reports whether revision is one of the tablet's leaves, or a loaded revision that it has extended.
func (t *CouchDBTablet) hasRevision(id, revision string) bool {
	return t.hasLeaf(id, revision) ||
		slices.ContainsFunc(t.unpushed, func(edit workload.Edit) bool {
			return edit.Document.ID == id && formatRevision(t.Crew, getBaseEdit(edit.Document)) == revision
		})
}

// merge applies CouchDB's rule: a leaf is replaced only if the received path names it.
func (t *CouchDBTablet) merge(id string, document documentDigest) {
	if document.Revision == "" {
		return
	}
	if t.replica == nil {
		t.replica = workload.Replica{}
	}
	leaves := slices.DeleteFunc(t.replica[id], func(leaf workload.Leaf) bool {
		depth := document.Revisions.Start - leaf.Generation()
		return depth >= 0 && depth < len(document.Revisions.Hashes) &&
			leaf.Revision == strconv.Itoa(leaf.Generation())+"-"+document.Revisions.Hashes[depth]
	})
	leaves = append(leaves, workload.Leaf{Revision: document.Revision, ContentHash: document.contentHash})
	slices.SortFunc(leaves, func(a, b workload.Leaf) int { return b.Compare(a) })
	t.replica[id] = leaves
	t.traffic.PulledCount++
}

// exchange is Node.Call with traffic accounting.
func (t *CouchDBTablet) exchange(ctx context.Context, method, path string, input, output any) (err error) {
	var body []byte
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return err
		}
	}
	response, err := t.Send(ctx, method, path, body)
	t.traffic.RequestCount++
	t.traffic.BytesSent += int64(len(body))
	t.traffic.BytesReceived += int64(len(response))
	if err != nil || output == nil {
		return err
	}
	return json.Unmarshal(response, output)
}
