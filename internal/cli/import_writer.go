package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/client"
)

const (
	maxBatchLines      = 1000
	maxBatchBytes      = 2 << 20
	maxBatchesInFlight = 4
)

type importResult struct {
	Imported int `json:"imported"`
	Refused  int `json:"refused"`
}

// importWriter sends lines in concurrent batches. Lines with the same id are applied in input
// order, and refusals are reported in input order.
type importWriter struct {
	client   *client.Client
	database string
	refusals io.Writer

	filling  *importBatch
	inFlight []*importBatch // oldest first
	result   importResult
	exitCode int // of the first refusal
}

// importBatch holds lines that all have a history, or that all lack one and have distinct ids.
type importBatch struct {
	lines     []importLine
	indexByID map[string]int
	byteCount int

	done chan struct{} // closed once rows or err is set
	rows []client.WriteResult
	err  error
}

func (b *importBatch) containsID(id string) bool {
	_, found := b.indexByID[id]
	return found && id != ""
}

func (w *importWriter) add(ctx context.Context, line importLine) error {
	if b := w.filling; b != nil && (len(b.lines) == maxBatchLines || b.byteCount+len(line.text) > maxBatchBytes ||
		b.lines[0].hasHistory != line.hasHistory || !line.hasHistory && b.containsID(line.id)) {
		w.launchBatch(ctx)
	}
	for len(w.inFlight) >= maxBatchesInFlight || slices.ContainsFunc(w.inFlight, func(b *importBatch) bool { return b.containsID(line.id) }) {
		if err := w.collectOldestBatch(); err != nil {
			w.filling = nil
			return err
		}
	}
	if w.filling == nil {
		w.filling = &importBatch{indexByID: map[string]int{}, done: make(chan struct{})}
	}
	b := w.filling
	b.indexByID[line.id], b.lines, b.byteCount = len(b.lines), append(b.lines, line), b.byteCount+len(line.text)
	return nil
}

func (w *importWriter) launchBatch(ctx context.Context) {
	b := w.filling
	w.filling, w.inFlight = nil, append(w.inFlight, b)
	go func() {
		defer close(b.done)
		if b.err = w.removeForeignRevisions(ctx, b); b.err == nil {
			b.err = w.client.DoJSON(ctx, http.MethodPost, client.JoinPath(w.database, "_bulk_docs"), b.encodeRequest(), &b.rows)
		}
	}()
}

// finish sends the remaining lines and returns the first failure.
func (w *importWriter) finish(ctx context.Context) (err error) {
	if w.filling != nil {
		w.launchBatch(ctx)
	}
	for len(w.inFlight) > 0 {
		if failure := w.collectOldestBatch(); err == nil {
			err = failure
		}
	}
	return err
}

func (w *importWriter) collectOldestBatch() error {
	b := w.inFlight[0]
	w.inFlight = w.inFlight[1:]
	<-b.done
	if b.err != nil {
		return fmt.Errorf("lines %d to %d: %w", b.lines[0].number, b.lines[len(b.lines)-1].number, b.err)
	}
	w.result.Imported += len(b.lines)
	for index, row := range b.rows {
		if row.Error == "" {
			continue
		}
		if b.lines[0].hasHistory { // the response lists only failures
			index = slices.IndexFunc(b.lines, func(line importLine) bool { return line.id == row.ID && line.revision == row.Revision })
		}
		if index < 0 || index >= len(b.lines) {
			return fmt.Errorf("the server refused document %q, which the request did not contain: %s", row.ID, row.Reason)
		}
		fmt.Fprintf(w.refusals, "line %d: document %q: %s: %s\n", b.lines[index].number, row.ID, row.Error, quoteIfNeeded(row.Reason))
		if w.result.Refused == 0 {
			w.exitCode = max(exitFailure, map[string]int{"conflict": exitConflict, "forbidden": exitUnauthorized}[row.Error])
		}
		w.result.Imported--
		w.result.Refused++
	}
	return nil
}

func (b *importBatch) encodeRequest() []byte {
	request := fmt.Appendf(make([]byte, 0, b.byteCount+len(b.lines)+32), `{"new_edits":%t,"docs":[`, !b.lines[0].hasHistory)
	for _, line := range b.lines {
		request = append(append(request, line.text...), ',')
	}
	return append(request[:len(request)-1], "]}"...)
}

// removeForeignRevisions removes _rev from the lines whose document the database has never held,
// because that revision belongs to the database that the line was exported from.
func (w *importWriter) removeForeignRevisions(ctx context.Context, b *importBatch) error {
	var ids []string
	for _, line := range b.lines {
		if line.id != "" && line.revision != "" && !line.hasHistory {
			ids = append(ids, line.id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	var response struct {
		Rows []struct {
			Key   string `json:"key"`
			Error string `json:"error"`
		} `json:"rows"`
	}
	err := w.client.DoJSON(ctx, http.MethodPost, client.JoinPath(w.database, "_all_docs"), map[string]any{"keys": ids}, &response)
	for _, row := range response.Rows {
		if line := &b.lines[b.indexByID[row.Key]]; err == nil && row.Error == "not_found" {
			line.text, err = removeMember(line.text, "_rev")
		}
	}
	return err
}

// removeMember edits object, which must have the named member and another one, in place.
func removeMember(object []byte, name string) ([]byte, error) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(object))
	_, err := decoder.ReadToken()
	for isFirst := true; err == nil; isFirst = false {
		start := int(decoder.InputOffset())
		token, tokenError := decoder.ReadToken()
		if tokenError != nil {
			return nil, tokenError
		}
		isMatch := token.String() == name
		if err = decoder.SkipValue(); err == nil && isMatch {
			end := int(decoder.InputOffset())
			if isFirst {
				end += bytes.IndexByte(object[end:], ',') + 1
			}
			return slices.Delete(object, start, end), nil
		}
	}
	return nil, errors.Join(fmt.Errorf("member %q not found", name), err)
}
