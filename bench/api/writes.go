//go:build linux

package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/workload"
)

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
	return result{diskBytes: totalBytes - sizes[".log"]}, err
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
