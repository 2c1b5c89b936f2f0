//go:build linux

package api

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/test/workload"
)

const (
	databasePath          = "/bench"
	singleConnectionCount = 64
	bulkConnectionCount   = 16
	bulkLength            = 1000
	bulkGetLength         = 500
	documentsPerCrew      = 3000
	crewsPerDepot         = 13
	// absentRevision is requested by 30% of the rows of _revs_diff.
	absentRevision = "2-00000000000000000000000000000000"
)

// storedDocument is what the server must hold.
type storedDocument struct {
	id, revision string
	body         []byte
}

type benchmark struct {
	settings
	server     *server
	documents  []storedDocument
	phaseCount uint64
}

type phase struct {
	name, title string
	run         func(ctx context.Context, name string) (result, error)
}

func newBenchmark(s settings, target *server) *benchmark {
	b := &benchmark{settings: s, server: target, documents: make([]storedDocument, s.documentCount)}
	for index := range b.documents {
		b.documents[index] = b.generateDocument(index, 0)
	}
	return b
}

// listPhases starts with the load. The phases that change documents come last.
func (b *benchmark) listPhases() []phase {
	timed := func(connectionCount int, run step) func(context.Context, string) (result, error) {
		return func(ctx context.Context, name string) (result, error) {
			return b.runLoad(ctx, name, connectionCount, b.duration, run)
		}
	}
	return []phase{
		{"bulk_docs", "`_bulk_docs`, documents/s", b.loadDocuments},
		{"disk", "Disk per document, bytes, without write-ahead logs", b.reportDisk},
		{"get", "GET, uniform ids, requests/s", timed(singleConnectionCount, func(c *connection) (int, error) { return b.getDocument(c, c.random.IntN(len(b.documents))) })},
		{"get_zipf", "GET, Zipf ids, requests/s", timed(singleConnectionCount, b.newZipfReader())},
		{"revs_diff", "`_revs_diff`, rows/s", timed(bulkConnectionCount, b.diffRevisions)},
		{"bulk_get", "`_bulk_get`, documents/s", timed(bulkConnectionCount, b.getBulk)},
		{"changes", "`_changes`, one reader, rows/s", b.readChanges},
		{"replicate", "Full replication, documents/s", b.replicateDatabase},
		{"index_build", "Build of a compound index, documents/s", b.buildIndex},
		{"find_one", "`_find` of 50 documents, one connection, requests/s", b.newIndexedQuery(1)},
		{"find", "`_find` of 50 documents, requests/s", b.newIndexedQuery(bulkConnectionCount)},
		{"scan_few", "`_find` without an index, a day's orders, documents/s", b.newScan("created_at", "2026-03-05")},
		{"scan_all", "`_find` without an index, every order, documents/s", b.newScan("type", "work_order")},
		{"put_update", "Durable PUT of an existing document, requests/s", b.updateDocuments},
		{"put", "Durable PUT of a new document, requests/s", b.createDocuments},
	}
}

// generateDocument puts consecutive documents in different crews.
func (b *benchmark) generateDocument(index int, version uint64) storedDocument {
	crew := index % max(1, b.documentCount/documentsPerCrew)
	channels := []string{workload.FormatDepotChannel(crew / crewsPerDepot), workload.FormatCrewChannel(crew)}
	return storedDocument{
		id:   workload.FormatDocumentID(b.seed, uint64(index)),
		body: workload.AppendBody(make([]byte, 0, 2560), b.seed, uint64(index), version, channels),
	}
}

// skipDocument returns what follows the document in response, or an error if it is not there.
func skipDocument(response []byte, expected *storedDocument) ([]byte, error) {
	_, rest, found := bytes.Cut(response, []byte(`{"_id":"`+expected.id+`","_rev":"`+expected.revision+`",`))
	if rest, hasBody := bytes.CutPrefix(rest, expected.body[1:len(expected.body)-1]); found && hasBody {
		return rest, nil
	}
	return nil, fmt.Errorf("the response lacks revision %s of %s, or has another body: %.200s", expected.revision, expected.id, response)
}

func (b *benchmark) getDocument(c *connection, index int) (int, error) {
	response, err := c.send(http.MethodGet, databasePath+"/"+b.documents[index].id, nil, http.StatusOK)
	if err == nil {
		_, err = skipDocument(response, &b.documents[index])
	}
	return 1, err
}

func (b *benchmark) newZipfReader() step {
	distributions := make([]*rand.Zipf, singleConnectionCount)
	return func(c *connection) (int, error) {
		if distributions[c.index] == nil {
			distributions[c.index] = rand.NewZipf(c.random, 1.1, 1, uint64(len(b.documents)-1))
		}
		return b.getDocument(c, int(distributions[c.index].Uint64()))
	}
}

// generateDocuments returns count distinct documents, chosen uniformly.
func (b *benchmark) generateDocuments(random *rand.Rand, count int) []*storedDocument {
	drawn, seen := make([]*storedDocument, 0, count), make(map[int]bool, count)
	for len(drawn) < count {
		if index := random.IntN(len(b.documents)); !seen[index] {
			seen[index], drawn = true, append(drawn, &b.documents[index])
		}
	}
	return drawn
}

func (b *benchmark) diffRevisions(c *connection) (int, error) {
	const missingCount = bulkLength * 3 / 10
	documents, request := b.generateDocuments(c.random, bulkLength), []byte("{")
	for index, document := range documents {
		revision := document.revision
		if index < missingCount {
			revision = absentRevision
		}
		request = fmt.Appendf(request, `"%s":["%s"],`, document.id, revision)
	}
	response, err := c.send(http.MethodPost, databasePath+"/_revs_diff", append(request[:len(request)-1], '}'), http.StatusOK)
	if err != nil {
		return 0, err
	}
	var rows map[string]struct {
		Missing   [1]string `json:"missing"`
		Ancestors [1]string `json:"possible_ancestors"`
	}
	if err := json.Unmarshal(response, &rows); err != nil || len(rows) != missingCount {
		return 0, fmt.Errorf("expected %d rows: %.200s", missingCount, response)
	}
	for _, document := range documents[:missingCount] {
		if row := rows[document.id]; row.Missing[0] != absentRevision || row.Ancestors[0] != document.revision {
			return 0, fmt.Errorf("row of %s is %+v, expected %s with ancestor %s", document.id, row, absentRevision, document.revision)
		}
	}
	return len(documents), nil
}

func (b *benchmark) getBulk(c *connection) (int, error) {
	return checkBulkGet(c, databasePath, b.generateDocuments(c.random, bulkGetLength))
}

func checkBulkGet(c *connection, path string, documents []*storedDocument) (int, error) {
	request := []byte(`{"docs":[`)
	for _, document := range documents {
		request = fmt.Appendf(request, `{"id":"%s","rev":"%s"},`, document.id, document.revision)
	}
	response, err := c.send(http.MethodPost, path+"/_bulk_get?revs=true&latest=true", append(request[:len(request)-1], "]}"...), http.StatusOK)
	for index := 0; index < len(documents) && err == nil; index++ {
		response, err = skipDocument(response, documents[index])
	}
	return len(documents), err
}

// checkDocuments reads documents back from the database at path, untimed.
func (b *benchmark) checkDocuments(ctx context.Context, path string, documents []*storedDocument) error {
	batches := slices.Collect(slices.Chunk(documents, bulkGetLength))
	var nextBatch atomic.Int64
	_, err := b.runLoad(ctx, "", bulkConnectionCount, 0, func(c *connection) (int, error) {
		if index := int(nextBatch.Add(1)) - 1; index < len(batches) {
			return checkBulkGet(c, path, batches[index])
		}
		return 0, errNoWork
	})
	return err
}

func (b *benchmark) listDocuments() []*storedDocument {
	documents := make([]*storedDocument, len(b.documents))
	for index := range documents {
		documents[index] = &b.documents[index]
	}
	return documents
}

// readChanges times one reader of the whole feed. Its rate excludes the time to check the rows.
// Without seq_interval, CouchDB spends most of its time encoding sequences.
func (b *benchmark) readChanges(ctx context.Context, name string) (result, error) {
	revisions := make(map[string]string, len(b.documents))
	for _, document := range b.documents {
		revisions[document.id] = document.revision
	}
	var checked []byte
	measured, err := b.runLoad(ctx, name, 1, b.duration, func(c *connection) (int, error) {
		response, err := c.send(http.MethodGet, databasePath+"/_changes?style=all_docs&seq_interval=1000", nil, http.StatusOK)
		if err != nil || bytes.Equal(response, checked) {
			return len(b.documents), err
		}
		var feed struct {
			Rows []struct {
				ID      string `json:"id"`
				Changes [1]struct {
					Revision string `json:"rev"`
				} `json:"changes"`
			} `json:"results"`
		}
		if err := json.Unmarshal(response, &feed); err != nil || len(feed.Rows) != len(revisions) {
			return 0, fmt.Errorf("expected %d rows: %.200s", len(revisions), response)
		}
		remaining := maps.Clone(revisions)
		for _, row := range feed.Rows {
			if expected, found := remaining[row.ID]; !found || row.Changes[0].Revision != expected {
				return 0, fmt.Errorf("row %+v is repeated or wrong, expected revision %q", row, expected)
			}
			delete(remaining, row.ID)
		}
		checked = slices.Clone(response)
		return len(feed.Rows), nil
	})
	measured.elapsed = 0
	for _, seconds := range measured.latencies {
		measured.elapsed += time.Duration(seconds * float64(time.Second))
	}
	return measured, err
}
