package httpapi

import (
	"bytes"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// afterEveryID sorts after every valid UTF-8 string.
const afterEveryID = "\xff"

// listingHandler serves the listings of documents and of conflicts.
type listingHandler struct{ documentRenderer }

// listing is one _all_docs response.
type listing struct {
	*listingHandler
	idRange          store.IDRange
	keys             boundedList[jsontext.Value] // nil unless the request names its keys
	skip, limit      int
	includeDocuments bool
	read             readOptions
	rowCount         int
}

func (h *listingHandler) listAllDocuments() error { return h.listDocuments("", afterEveryID) }

func (h *listingHandler) listDesignDocuments() error {
	return h.listDocuments(document.DesignPrefix, document.DesignPrefix+afterEveryID)
}

// listDocuments lists the live documents with ids from lowest to highest, narrowed by the request.
func (h *listingHandler) listDocuments(lowest, highest string) error {
	body, err := h.readBody(MaxQueryRequestBytes)
	if err != nil {
		return err
	}
	l, err := h.parseListing(body)
	if err != nil {
		return err
	}
	total := h.handle.Database().Info().DocumentCount
	if lowest != "" {
		total = 0
		if err := h.handle.ListDocuments(store.IDRange{Start: &lowest, End: &highest}, func(store.Entry) bool {
			total++
			return true
		}); err != nil {
			return err
		}
	}
	l.appendHeader(total, h.formatUpdateSequence)
	if l.keys != nil {
		err = l.appendKeyRows()
	} else {
		l.restrictRange(lowest, highest)
		err = l.appendRangeRows()
	}
	if err != nil {
		return err
	}
	return h.sendText(http.StatusOK, "\n]}\n")
}

// appendHeader appends everything before the first row.
func (l *listing) appendHeader(total uint64, formatUpdateSequence func() string) {
	// The offset of a start key would need a scan from the first id.
	offset := "null"
	if l.keys == nil && l.idRange.Start == nil {
		offset = strconv.FormatUint(min(uint64(l.skip), total), 10)
	}
	l.appendText(`{"total_rows":` + strconv.FormatUint(total, 10) + `,"offset":` + offset)
	if l.getBooleanParameter("update_seq", false) {
		l.appendText(`,"update_seq":"` + formatUpdateSequence() + `"`)
	}
	l.appendText(`,"rows":[`)
}

func (h *listingHandler) parseListing(data []byte) (*listing, error) {
	var body struct {
		Keys       boundedList[jsontext.Value] `json:"keys"`
		Parameters map[string]jsontext.Value   `json:",embed"`
	}
	if len(bytes.TrimSpace(data)) > 0 {
		if err := h.unmarshalRequest(data, &body); err != nil {
			return nil, err
		}
	}
	if err := h.setBodyParameters(body.Parameters); err != nil {
		return nil, err
	}
	start, end := h.getRangeParameters()
	l := &listing{
		listingHandler: h, keys: body.Keys,
		skip: h.getIntegerParameter("skip", 0), limit: h.getIntegerParameter("limit", math.MaxInt),
		includeDocuments: h.getBooleanParameter("include_docs", false),
		read:             readOptions{conflicts: h.getBooleanParameter("conflicts", false), attachments: h.getBooleanParameter("attachments", false), stubsMissingContent: true},
		idRange: store.IDRange{
			Start: start, End: end,
			ExclusiveEnd: !h.getBooleanParameter("inclusive_end", true),
			Descending:   h.getBooleanParameter("descending", false),
		},
	}
	h.decodeParameter("keys", &l.keys, "a JSON array")
	switch {
	case h.queryError != nil:
		return nil, h.queryError
	case l.keys != nil && (start != nil || end != nil):
		return nil, newQueryError("`keys` is incompatible with `key`, `start_key` and `end_key`")
	}
	return l, nil
}

// getRangeParameters returns the bounds of a listing in iteration order. nil is unbounded.
func (q *queryParameters) getRangeParameters() (start, end *string) {
	return q.getBoundParameter("startkey"), q.getBoundParameter("endkey")
}

// getBoundParameter returns the id in the parameter name, else that in its _docid form, else nil.
// As in CouchDB, a key that is not a string is no bound.
func (q *queryParameters) getBoundParameter(name string) *string {
	var key any
	q.decodeParameter(name, &key, "a JSON string")
	if id, isString := key.(string); isString {
		return &id
	}
	if id := q.query.Get(name + "_docid"); id != "" {
		return &id
	}
	return nil
}

func (l *listing) restrictRange(lowest, highest string) {
	lower, upper := &l.idRange.Start, &l.idRange.End
	if l.idRange.Descending {
		lower, upper = upper, lower
	}
	if lowest != "" && (*lower == nil || **lower < lowest) {
		*lower = &lowest
	}
	if highest != afterEveryID && (*upper == nil || **upper > highest) {
		*upper = &highest
	}
}

// appendRangeRows reads the range in pages, so no iterator is open while the response is written.
func (l *listing) appendRangeRows() error {
	var entries []store.Entry
	lastID := ""
	for l.rowCount < l.limit {
		entries = entries[:0]
		pageLength := min(scanPageLength, l.limit-l.rowCount)
		err := l.handle.ListDocuments(l.idRange, func(entry store.Entry) bool {
			switch {
			case entry.ID == lastID:
			case l.skip > 0:
				l.skip--
			default:
				entries = append(entries, entry)
			}
			return len(entries) < pageLength
		})
		if err != nil {
			return err
		}
		if err := l.appendPage(entries); err != nil || len(entries) < pageLength {
			return err
		}
		lastID = entries[len(entries)-1].ID
		l.idRange.Start = new(lastID)
	}
	return nil
}

func (l *listing) appendPage(entries []store.Entry) error {
	if !l.includeDocuments {
		for _, entry := range entries {
			l.beginRow(entry.ID, entry.Winner)
			l.appendText("}}")
		}
		return l.flushIfFull()
	}
	return l.viewDocuments(listEntryIDs(entries), func(_ int, d *store.Document) error {
		if d == nil || d.State.Winner().Deleted {
			return nil // deleted since the page was read
		}
		return l.appendDocumentRow(d)
	})
}

func listEntryIDs(entries []store.Entry) []string {
	ids := make([]string, len(entries))
	for index, entry := range entries {
		ids[index] = entry.ID
	}
	return ids
}

// selectKeys returns the keys of the rows, in order.
func (l *listing) selectKeys() []jsontext.Value {
	if l.idRange.Descending {
		slices.Reverse(l.keys)
	}
	keys := l.keys[min(l.skip, len(l.keys)):]
	return keys[:min(l.limit, len(keys))]
}

// parseKey returns the empty id, which is missing, for a key that is not a string.
func parseKey(key jsontext.Value) (id string) {
	_ = json.Unmarshal(key, &id)
	return id
}

func (l *listing) appendKeyRows() error {
	keys := l.selectKeys()
	ids := make([]string, len(keys))
	for index, key := range keys {
		ids[index] = parseKey(key)
	}
	return l.viewDocuments(ids, func(index int, d *store.Document) error {
		if d != nil {
			return l.appendDocumentRow(d)
		}
		l.appendSeparator(l.rowCount)
		l.rowCount++
		l.buffer = append(append(append(l.buffer, "\n{\"key\":"...), keys[index]...), `,"error":"not_found"}`...)
		return nil
	})
}

// beginRow appends a row up to the last member of its value.
func (l *listing) beginRow(id string, revision revtree.RevisionID) {
	l.appendSeparator(l.rowCount)
	l.rowCount++
	l.buffer = document.AppendString(append(l.buffer, "\n{\"id\":"...), id)
	l.buffer = document.AppendString(append(l.buffer, `,"key":`...), id)
	l.buffer = document.AppendRevision(append(l.buffer, `,"value":{"rev":`...), revision)
}

func (l *listing) appendDocumentRow(d *store.Document) (err error) {
	winner := d.State.Winner()
	l.beginRow(d.ID, winner.ID)
	if winner.Deleted {
		l.appendText(`,"deleted":true`)
	}
	l.appendText("}")
	switch {
	case l.includeDocuments && winner.Deleted:
		l.appendText(`,"doc":null`)
	case l.includeDocuments:
		l.appendText(`,"doc":`)
		err = l.appendDocument(d, winner, &l.read)
	}
	l.appendText("}")
	return err
}
