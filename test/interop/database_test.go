package interop

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

type object = map[string]any

// server is a Coppice or a CouchDB, reached only through CouchDB's HTTP API.
type server struct {
	name string
	// url includes the administrator's credentials.
	url    string
	client *client.Client
}

func newCoppiceServer(node *cluster.Node) *server {
	return &server{name: "coppice", url: node.AdminURL(), client: node.Client()}
}

type database struct {
	*server
	name string
}

var databaseCount atomic.Int64

// nameDatabase returns a database that does not exist yet.
func (s *server) nameDatabase() database {
	return database{s, fmt.Sprintf("orders-%d", databaseCount.Add(1))}
}

func (s *server) createDatabase(t testing.TB) database {
	t.Helper()
	d := s.nameDatabase()
	d.call(t, http.MethodPut, "", nil, nil)
	return d
}

func (d database) formatURL() string { return d.url + "/" + d.name }

func (d database) call(t testing.TB, method, path string, input, output any) {
	t.Helper()
	require.NoError(t, d.client.DoJSON(t.Context(), method, "/"+d.name+path, input, output))
}

func formatDocumentPath(id string) string {
	escaped := strings.ReplaceAll(url.QueryEscape(id), "+", "%20")
	return "/" + strings.Replace(escaped, "_design%2F", "_design/", 1)
}

// putDocument extends the winning revision, if there is one, and returns the new revision.
func (d database) putDocument(t testing.TB, id string, body object) string {
	t.Helper()
	var current object
	if err := d.client.DoJSON(t.Context(), http.MethodGet, "/"+d.name+formatDocumentPath(id), nil, &current); err == nil {
		body["_rev"] = current["_rev"]
	}
	var result client.WriteResult
	d.call(t, http.MethodPut, formatDocumentPath(id), body, &result)
	return result.Revision
}

func (d database) writeDocuments(t testing.TB, newEdits bool, documents ...object) {
	t.Helper()
	var results []client.WriteResult
	body, err := json.Marshal(object{"docs": documents, "new_edits": newEdits}, json.Deterministic(true))
	require.NoError(t, err)
	d.call(t, http.MethodPost, "/_bulk_docs", body, &results)
	for _, result := range results {
		if result.Error != "" {
			t.Fatalf("_bulk_docs: %+v", result)
		}
	}
}

// hashAttachment returns the SHA-256 of an attachment's content.
func (d database) hashAttachment(ctx context.Context, id, revision, name string) (string, error) {
	path := "/" + d.name + formatDocumentPath(id) + formatDocumentPath(name) + "?rev=" + revision
	response, err := d.client.Do(ctx, http.MethodGet, path, "", nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, response.Body)
	return fmt.Sprintf("%x", hash.Sum(nil)), err
}

// documentSnapshot is everything that replication must preserve about a document.
type documentSnapshot struct {
	// Winner is empty if the document is deleted.
	Winner string
	// Leaves maps a revision to its body, _revisions and attachments.
	Leaves map[string]object
}

func (d database) readSnapshot(ctx context.Context) (map[string]documentSnapshot, error) {
	var feed struct {
		Results []struct {
			ID      string `json:"id"`
			Changes []struct {
				Revision string `json:"rev"`
			} `json:"changes"`
		} `json:"results"`
	}
	if err := d.client.DoJSON(ctx, http.MethodGet, "/"+d.name+"/_changes?style=all_docs", nil, &feed); err != nil {
		return nil, err
	}
	snapshot := map[string]documentSnapshot{}
	references := []object{}
	for _, row := range feed.Results {
		snapshot[row.ID] = documentSnapshot{Leaves: map[string]object{}}
		for _, change := range row.Changes {
			references = append(references, object{"id": row.ID, "rev": change.Revision})
		}
	}
	var fetched struct {
		Results []struct {
			ID        string `json:"id"`
			Documents []struct {
				Leaf object `json:"ok"`
			} `json:"docs"`
		} `json:"results"`
	}
	if err := d.client.DoJSON(ctx, http.MethodPost, "/"+d.name+"/_bulk_get?revs=true", object{"docs": references}, &fetched); err != nil {
		return nil, err
	}
	for _, result := range fetched.Results {
		if len(result.Documents) != 1 || result.Documents[0].Leaf == nil {
			return nil, fmt.Errorf("%s has no body for a leaf of %q", d.server.name, result.ID)
		}
		leaf := result.Documents[0].Leaf
		revision := leaf["_rev"].(string)
		attachments, _ := leaf["_attachments"].(object)
		for name, value := range attachments {
			// CouchDB's digest of a text attachment covers its gzipped form, so compare the content.
			var err error
			if value.(object)["digest"], err = d.hashAttachment(ctx, result.ID, revision, name); err != nil {
				return nil, err
			}
		}
		snapshot[result.ID].Leaves[revision] = leaf
	}
	var listing struct {
		Rows []struct {
			ID    string `json:"id"`
			Value struct {
				Revision string `json:"rev"`
			} `json:"value"`
		} `json:"rows"`
	}
	err := d.client.DoJSON(ctx, http.MethodGet, "/"+d.name+"/_all_docs", nil, &listing)
	for _, row := range listing.Rows {
		snapshot[row.ID] = documentSnapshot{Winner: row.Value.Revision, Leaves: snapshot[row.ID].Leaves}
	}
	return snapshot, err
}

func (d database) listDocumentIDs(t testing.TB) []string {
	t.Helper()
	snapshot, err := d.readSnapshot(t.Context())
	require.NoError(t, err)
	return slices.Sorted(maps.Keys(snapshot))
}

// compareDatabases returns an error unless both hold documentCount identical documents, tombstones included.
func compareDatabases(ctx context.Context, expected, actual database, documentCount int) error {
	expectedSnapshot, err := expected.readSnapshot(ctx)
	if err != nil {
		return err
	}
	actualSnapshot, err := actual.readSnapshot(ctx)
	if err != nil {
		return err
	}
	for id, document := range expectedSnapshot {
		if !reflect.DeepEqual(document, actualSnapshot[id]) {
			return fmt.Errorf("document %q differs\n%s: %.1500s\n%s: %.1500s", id,
				expected.server.name, fmt.Sprint(document), actual.server.name, fmt.Sprint(actualSnapshot[id]))
		}
	}
	if len(expectedSnapshot) != documentCount || len(actualSnapshot) != documentCount {
		return fmt.Errorf("%s has %d documents and %s has %d, expected %d",
			expected.server.name, len(expectedSnapshot), actual.server.name, len(actualSnapshot), documentCount)
	}
	return nil
}

type replicationResult struct {
	SetAside []object `json:"set_aside"`
	History  []struct {
		WrittenCount int `json:"docs_written"`
		CheckedCount int `json:"missing_checked"`
		FailureCount int `json:"doc_write_failures"`
	} `json:"history"`
}

// replicate posts to the server's _replicate. Coppice names its own databases, CouchDB needs URLs.
func (s *server) replicate(t testing.TB, source, target database, options object) replicationResult {
	t.Helper()
	formatEndpoint := func(d database) string {
		if d.server == s && s.name == "coppice" {
			return d.name
		}
		return d.formatURL()
	}
	request := object{"source": formatEndpoint(source), "target": formatEndpoint(target)}
	maps.Copy(request, options)
	var result replicationResult
	require.NoError(t, s.client.DoJSON(t.Context(), http.MethodPost, "/_replicate", request, &result))
	return result
}
