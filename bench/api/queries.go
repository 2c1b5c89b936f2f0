//go:build linux

package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/bench/harness"
	"github.com/portmere/coppice/internal/selector"
)

const queryRowCount = 50

// An indexedDocument has the JSON text of the fields of the index, whose bytewise order is their collation order.
type indexedDocument struct {
	*storedDocument
	status, createdAt []byte
}

func (b *benchmark) sortByIndex() []indexedDocument {
	sorted := make([]indexedDocument, len(b.documents))
	for index, d := range b.listDocuments() {
		sorted[index] = indexedDocument{d, selector.Path{"status"}.Find(d.body), selector.Path{"created_at"}.Find(d.body)}
	}
	slices.SortFunc(sorted, func(a, b indexedDocument) int { return cmp.Or(compareIndexed(a, b), cmp.Compare(a.id, b.id)) })
	return sorted
}

func compareIndexed(a, b indexedDocument) int {
	return cmp.Or(bytes.Compare(a.status, b.status), bytes.Compare(a.createdAt, b.createdAt))
}

// findRows queries the documents with the status of a random one, from its creation time on.
func findRows(c *connection, sorted []indexedDocument) (int, error) {
	first := sorted[c.random.IntN(len(sorted))]
	request := fmt.Appendf(nil, `{"selector":{"status":%s,"created_at":{"$gte":%s}},"sort":["status","created_at"],"limit":%d}`, first.status, first.createdAt, queryRowCount)
	response, err := c.send(http.MethodPost, databasePath+"/_find", request, http.StatusOK)
	start, _ := slices.BinarySearchFunc(sorted, first, compareIndexed)
	for index := start; err == nil && index < min(start+queryRowCount, len(sorted)) && bytes.Equal(sorted[index].status, first.status); index++ {
		response, err = skipDocument(response, sorted[index].storedDocument)
	}
	if err == nil && bytes.Contains(response, []byte(`"_id"`)) {
		err = fmt.Errorf("the result of %s has further documents", request)
	}
	return 1, err
}

// withIndex builds an index, calls measure with the time of that build, and deletes the index.
func (b *benchmark) withIndex(ctx context.Context, measure func(build result, sorted []indexedDocument) (result, error)) (result, error) {
	sorted, isBuilt := b.sortByIndex(), false
	build, err := b.runLoad(ctx, "", 1, 0, func(c *connection) (int, error) {
		if isBuilt {
			return 0, errNoWork
		}
		_, err := c.send(http.MethodPost, databasePath+"/_index", []byte(`{"index":{"fields":["status","created_at"]},"ddoc":"bench","name":"bench"}`), http.StatusOK)
		// Coppice builds in the background, and CouchDB during the first query.
		for err == nil && !isBuilt {
			var plan []byte
			plan, err = c.send(http.MethodPost, databasePath+"/_explain", []byte(`{"selector":{},"sort":["status","created_at"]}`), http.StatusOK)
			isBuilt = !bytes.Contains(plan, []byte(`"index_built":false`))
			err = errors.Join(err, harness.Sleep(ctx, 10*time.Millisecond))
		}
		if err == nil {
			_, err = findRows(c, sorted)
		}
		return len(sorted), err
	})
	if err != nil {
		return build, err
	}
	measured, err := measure(build, sorted)
	return measured, errors.Join(err, b.server.client.DoJSON(ctx, http.MethodDelete, databasePath+"/_index/bench/json/bench", nil, nil))
}

func (b *benchmark) buildIndex(ctx context.Context, _ string) (result, error) {
	return b.withIndex(ctx, func(build result, _ []indexedDocument) (result, error) { return build, nil })
}

func (b *benchmark) newIndexedQuery(connectionCount int) func(context.Context, string) (result, error) {
	return func(ctx context.Context, name string) (result, error) {
		return b.withIndex(ctx, func(_ result, sorted []indexedDocument) (result, error) {
			return b.runLoad(ctx, name, connectionCount, b.duration, func(c *connection) (int, error) { return findRows(c, sorted) })
		})
	}
}

// newScan times a query without an index for the ids of the documents whose field starts with prefix.
func (b *benchmark) newScan(field, prefix string) func(context.Context, string) (result, error) {
	return func(ctx context.Context, name string) (result, error) {
		type row struct {
			ID string `json:"_id"`
		}
		var expected []row
		for _, d := range b.documents {
			if bytes.HasPrefix(selector.Path{field}.Find(d.body), []byte(`"`+prefix)) {
				expected = append(expected, row{d.id})
			}
		}
		slices.SortFunc(expected, func(a, b row) int { return cmp.Compare(a.ID, b.ID) })
		request := fmt.Appendf(nil, `{"selector":{%q:{"$gte":%q,"$lt":"%s\ufff0"}},"fields":["_id"],"limit":%d}`, field, prefix, prefix, len(b.documents))
		return b.runLoad(ctx, name, 1, b.duration, func(c *connection) (int, error) {
			response, err := c.send(http.MethodPost, databasePath+"/_find", request, http.StatusOK)
			var found struct {
				Rows []row `json:"docs"`
			}
			if err == nil && (json.Unmarshal(response, &found) != nil || !slices.Equal(found.Rows, expected)) {
				err = fmt.Errorf("the result has %d rows, expected %d others", len(found.Rows), len(expected))
			}
			return len(b.documents), err
		})
	}
}
