//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/workload"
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
	name string
	run  func(ctx context.Context, name string) (result, error)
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
		{"bulk_docs", b.loadDocuments},
		{"disk", b.reportDisk},
		{"get", timed(singleConnectionCount, func(c *connection) (int, error) { return b.getDocument(c, c.random.IntN(len(b.documents))) })},
		{"get_zipf", timed(singleConnectionCount, b.newZipfReader())},
		{"revs_diff", timed(bulkConnectionCount, b.diffRevisions)},
		{"bulk_get", timed(bulkConnectionCount, b.getBulk)},
		{"changes", b.readChanges},
		{"replicate", b.replicateDatabase},
		{"put_update", b.updateDocuments},
		{"put", b.createDocuments},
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

func (b *benchmark) loadDocuments(ctx context.Context, name string) (result, error) {
	if err := b.server.client.DoJSON(ctx, http.MethodPut, databasePath, nil, nil); err != nil {
		return result{}, err
	}
	if err := b.server.client.DoJSON(ctx, http.MethodPut, databasePath+"/_revs_limit", workload.RevsLimit, nil); err != nil {
		return result{}, err
	}
	batches := slices.Collect(slices.Chunk(b.documents, bulkLength))
	var nextBatch atomic.Int64
	return b.runLoad(ctx, name, bulkConnectionCount, 0, func(c *connection) (int, error) {
		batchIndex := int(nextBatch.Add(1)) - 1
		if batchIndex >= len(batches) {
			return 0, errNoWork
		}
		batch, request := batches[batchIndex], append(make([]byte, 0, 3<<20), `{"docs":[`...)
		for _, document := range batch {
			request = append(append(append(request, `{"_id":"`+document.id+`",`...), document.body[1:]...), ',')
		}
		response, err := c.send(http.MethodPost, databasePath+"/_bulk_docs", append(request[:len(request)-1], "]}"...), http.StatusCreated)
		if err != nil {
			return 0, err
		}
		var rows []client.WriteResult
		if err := json.Unmarshal(response, &rows); err != nil || len(rows) != len(batch) {
			return 0, fmt.Errorf("expected %d rows: %.200s", len(batch), response)
		}
		for index, row := range rows {
			if row.ID != batch[index].id || row.Revision == "" || row.Error != "" {
				return 0, fmt.Errorf("row %d is %+v, expected a revision of %s", index, row, batch[index].id)
			}
			batch[index].revision = row.Revision
		}
		return len(batch), nil
	})
}

// reportDisk compacts the database and prints the size of the server's files.
func (b *benchmark) reportDisk(ctx context.Context, _ string) (result, error) {
	if err := b.server.client.DoJSON(ctx, http.MethodPost, databasePath+"/_compact", nil, nil); err != nil {
		return result{}, err
	}
	var sizes map[string]int64
	var previousBytes, totalBytes int64
	// CouchDB reports its compaction late, and both servers delete the old files after it.
	err := cluster.WaitUntil(ctx, func() (err error) {
		var info struct {
			IsCompacting bool `json:"compact_running"`
		}
		if err := harness.Sleep(ctx, time.Second); err != nil {
			return err
		}
		if err := b.server.client.DoJSON(ctx, http.MethodGet, databasePath, nil, &info); err != nil {
			return err
		}
		sizes, err = b.server.measureDiskBytes()
		previousBytes, totalBytes = totalBytes, 0
		for _, size := range sizes {
			totalBytes += size
		}
		if err == nil && (info.IsCompacting || totalBytes != previousBytes) {
			err = errors.New("the compaction has not ended")
		}
		return err
	})
	count := int64(len(b.documents))
	fmt.Printf("%-12s %12d bytes per document after compaction, and %d MB of write-ahead logs\n", "disk", (totalBytes-sizes[".log"])/count, sizes[".log"]/1e6)
	return result{}, err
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

// drawDocuments returns count distinct documents, chosen uniformly.
func (b *benchmark) drawDocuments(random *rand.Rand, count int) []*storedDocument {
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
	documents, request := b.drawDocuments(c.random, bulkLength), []byte("{")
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
	return checkBulkGet(c, databasePath, b.drawDocuments(c.random, bulkGetLength))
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

// replicateDatabase copies the database within the server, which is both source and target.
func (b *benchmark) replicateDatabase(ctx context.Context, name string) (result, error) {
	const targetPath = "/copy"
	request := fmt.Appendf(nil, `{"source":"%s%s","target":"%[1]s%[3]s","create_target":true}`, b.server.url, databasePath, targetPath)
	measured, err := b.runLoad(ctx, name, 1, 0, func(c *connection) (int, error) {
		if len(c.latencies) > 0 {
			return 0, errNoWork
		}
		_, err := c.send(http.MethodPost, "/_replicate", request, http.StatusOK)
		return len(b.documents), err
	})
	if err != nil {
		return measured, err
	}
	return measured, b.checkDocuments(ctx, targetPath, b.listDocuments())
}

func putDocument(c *connection, document *storedDocument, parent string) (int, error) {
	path := databasePath + "/" + document.id
	if parent != "" {
		path += "?rev=" + parent
	}
	response, err := c.send(http.MethodPut, path, document.body, http.StatusCreated)
	if err != nil {
		return 0, err
	}
	var row client.WriteResult
	err = json.Unmarshal(response, &row)
	document.revision = row.Revision
	return 1, err
}

// updateDocuments gives each connection its own documents, so that no write conflicts.
func (b *benchmark) updateDocuments(ctx context.Context, name string) (result, error) {
	measured, err := b.runLoad(ctx, name, singleConnectionCount, b.duration, func(c *connection) (int, error) {
		index := c.random.IntN(len(b.documents)/singleConnectionCount)*singleConnectionCount + c.index
		parent := b.documents[index].revision
		b.documents[index] = b.generateDocument(index, c.random.Uint64())
		return putDocument(c, &b.documents[index], parent)
	})
	if err != nil {
		return measured, err
	}
	return measured, b.checkDocuments(ctx, databasePath, b.listDocuments())
}

func (b *benchmark) createDocuments(ctx context.Context, name string) (result, error) {
	created := make([][]*storedDocument, singleConnectionCount)
	measured, err := b.runLoad(ctx, name, singleConnectionCount, b.duration, func(c *connection) (int, error) {
		document := b.generateDocument(len(b.documents)+len(created[c.index])*singleConnectionCount+c.index, 0)
		created[c.index] = append(created[c.index], &document)
		return putDocument(c, &document, "")
	})
	if err != nil {
		return measured, err
	}
	return measured, b.checkDocuments(ctx, databasePath, slices.Concat(created...))
}
