package httpapi

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// The memory charged for a pending edit, and for each of its path ids and attachments.
const (
	retainedBytesPerEntry = 512
	retainedBytesPerItem  = 64
)

// maxBulkItemCount limits the ids in _revisions and the attachments of one request. It exceeds the
// number of ordinary ids in MaxDocumentRequestBytes of JSON.
const maxBulkItemCount = 4_000_000

// bulkReadBytes is the size of a read from the connection. The decoder alone would read a document at a time.
const bulkReadBytes = 32 << 10

// bulkEntry is one document of _bulk_docs.
type bulkEntry struct {
	edit             store.Edit
	path             []revtree.RevisionID
	refusedRevision  string           // the _rev of a document that did not parse
	local            *document.Parsed // set for a local document
	result           store.WriteResult
	localVersion     uint64
	hasDeletedMember bool
	text             byteRange // in the request body
}

type byteRange struct{ start, end int64 }

// bulkRequest decodes _bulk_docs one document at a time. Inline attachments go to disk at once, so
// PouchDB can push a batch of photos that is much larger than the memory that a request may hold.
type bulkRequest struct {
	writer               *documentWriter
	extractor            *inlineExtractor
	input                *limitedReader
	decoder              *jsontext.Decoder
	entries              []*bulkEntry
	newEdits             bool
	firstParseError      error // fails the request unless new_edits is false, which may follow the documents
	firstBucketError     error // also fails a request with new_edits=false, but after the other documents are written
	bodyBytes, itemCount int
	maxDocumentBytes     int64
	extractedBytes       int64 // that extractor has left out of entries
	inputError           error // returned again by every later Read
}

func (h *documentWriter) postBulkDocuments() error {
	request, err := h.readBulkRequest(io.Discard)
	if err != nil {
		return err
	}
	if err := request.write(); err != nil {
		return err
	}
	return request.sendResults()
}

// readBulkRequest returns a request that passes every check which would fail it as a whole. It also writes the body to bodyCopy.
func (h *documentWriter) readBulkRequest(bodyCopy io.Writer) (*bulkRequest, error) {
	if err := h.requireJSON(); err != nil {
		return nil, err
	}
	body, err := h.openBody(MaxStreamedRequestBytes)
	if err != nil {
		return nil, err
	}
	request := &bulkRequest{writer: h, newEdits: h.getBooleanParameter("new_edits", true)}
	limit := cmp.Or(h.server.options.maxBulkDocumentBytes, MaxBulkDocumentBytes)
	request.extractor = newInlineExtractor(h, io.TeeReader(body, bodyCopy))
	request.input = &limitedReader{source: request.extractor, limit: limit, description: "A document without its long attachments"}
	request.decoder = jsontext.NewDecoder(request)
	if err := request.decode(); err != nil {
		return nil, err
	}
	return request, request.completeEdits()
}

func describeDecoderError(err error) error {
	if known, ok := errors.AsType[*apiError](err); ok {
		return known
	}
	return document.NewSyntaxError(err)
}

// Read supplies the decoder, whose buffer grows by doubling until it holds the largest document.
// With the buffers that it has outgrown, that is up to five times the document.
func (b *bulkRequest) Read(buffer []byte) (int, error) {
	b.maxDocumentBytes = max(b.maxDocumentBytes, b.input.count)
	retainedBytes := b.bodyBytes + retainedBytesPerEntry*len(b.entries) + retainedBytesPerItem*b.itemCount
	if err := b.writer.reserveMemory(int64(retainedBytes) + 5*b.maxDocumentBytes); err != nil {
		b.inputError = err
	}
	if b.inputError != nil {
		return 0, b.inputError
	}
	length, err := b.input.Read(buffer)
	b.inputError = err
	return length, err
}

// expectToken reads one token, which must be of the given kind.
func (b *bulkRequest) expectToken(kind jsontext.Kind, reason string) (jsontext.Token, error) {
	token, err := b.decoder.ReadToken()
	if err != nil {
		return token, describeDecoderError(err)
	}
	if token.Kind() != kind {
		return token, newBadRequestError("%s", reason)
	}
	return token, nil
}

func (b *bulkRequest) decode() error {
	const notAnObject = "Request body must be a JSON object"
	if _, err := b.expectToken('{', notAnObject); err != nil {
		return err
	}
	hasDocuments := false
	for b.decoder.PeekKind() != '}' {
		token, err := b.expectToken('"', notAnObject)
		if err != nil {
			return err
		}
		name := token.String()
		hasDocuments = hasDocuments || name == "docs"
		if err := b.decodeMember(name); err != nil {
			return err
		}
	}
	if _, err := b.expectToken('}', notAnObject); err != nil {
		return err
	}
	if _, err := b.decoder.ReadToken(); err == nil {
		return newBadRequestError("invalid UTF-8 JSON: unexpected data after the closing brace")
	} else if !errors.Is(err, io.EOF) {
		return describeDecoderError(err)
	}
	if !hasDocuments {
		return newBadRequestError("POST body must include `docs` parameter.")
	}
	return nil
}

func (b *bulkRequest) decodeMember(name string) error {
	if name == "docs" {
		return b.decodeDocuments()
	}
	value, err := b.decoder.ReadValue()
	switch {
	case err != nil:
		return describeDecoderError(err)
	case name == "new_edits" && value.Kind() != 't' && value.Kind() != 'f':
		return newBadRequestError("`new_edits` parameter must be a boolean.")
	case name == "new_edits":
		b.newEdits = value.Kind() == 't'
	case name == "all_or_nothing" && value.Kind() == 't':
		return newUnimplementedError("Transactions (all_or_nothing)")
	case name == "w" && value.Kind() == '0':
		return b.writer.setParameter(name, string(value), true)
	}
	return nil
}

func (b *bulkRequest) decodeDocuments() error {
	const notAnArray = "`docs` parameter must be an array."
	if _, err := b.expectToken('[', notAnArray); err != nil {
		return err
	}
	for b.decoder.PeekKind() != ']' {
		value, err := b.decoder.ReadValue()
		if err != nil {
			return describeDecoderError(err)
		}
		if err := b.addDocument(value); err != nil {
			return err
		}
		index := len(b.entries) - 1
		start := b.decoder.InputOffset() - int64(len(value)) + b.extractedBytes
		b.extractedBytes += b.extractor.extractedBytes[index]
		b.entries[index].text = byteRange{start, b.decoder.InputOffset() + b.extractedBytes}
		b.input.count = int64(len(b.decoder.UnreadBuffer()))
	}
	_, err := b.expectToken(']', notAnArray)
	return err
}

func (b *bulkRequest) addDocument(data jsontext.Value) error {
	parsed, parseError := document.ParseValue(data)
	var refusedRevision string
	if parseError != nil {
		if parsed.ID, refusedRevision, parsed.Deleted = identifyRefusedDocument(data); !isRuleError(parseError) || parsed.ID == "" || refusedRevision == "" {
			return parseError
		}
	}
	b.firstParseError = cmp.Or(b.firstParseError, parseError)
	if cap(parsed.Body) > len(parsed.Body)+len(parsed.Body)/4+retainedBytesPerEntry {
		parsed.Body = bytes.Clone(parsed.Body) // the capacity had room for _revisions and _attachments
	}
	b.bodyBytes += countTextBytes(&parsed) + len(refusedRevision)
	if b.bodyBytes > MaxDocumentRequestBytes {
		return newTooLargeError("The documents, without their attachment data, exceed the limit of %d bytes per request.", MaxDocumentRequestBytes)
	}
	b.itemCount += len(parsed.Path) + len(parsed.Attachments)
	if b.itemCount > maxBulkItemCount {
		return newTooLargeError("The ids in `_revisions` and the members of `_attachments` exceed the limit of %d per request.", maxBulkItemCount)
	}
	if err := checkBatchLength("docs", len(b.entries)+1); err != nil {
		return err
	}
	if parsed.ID == "" {
		parsed.ID = b.writer.generateID()
	}
	entry := &bulkEntry{edit: edit.Convert(&parsed), path: parsed.Path, refusedRevision: refusedRevision, hasDeletedMember: parsed.HasDeletedMember}
	if parseError != nil {
		entry.result.Err = parseError
	} else if document.IsLocalID(parsed.ID) {
		if len(parsed.Attachments) > 0 {
			return errLocalAttachments
		}
		entry.local = new(parsed)
	} else if err := b.storeAttachments(&entry.edit, parsed.Attachments); errors.Is(err, store.ErrForbidden) {
		entry.result.Err = err
	} else if errors.Is(err, blob.ErrUnavailable) {
		entry.result.Err, b.firstBucketError = err, cmp.Or(b.firstBucketError, err)
	} else if err != nil {
		return err
	}
	b.entries = append(b.entries, entry)
	return nil
}

func (b *bulkRequest) storeAttachments(target *store.Edit, inputs []document.AttachmentInput) error {
	inputs, err := b.extractor.takeStreamed(len(b.entries), target, inputs)
	if err != nil {
		return err
	}
	return b.writer.storeAttachments(target, inputs, nil)
}

// countTextBytes returns the size of the variable-length parts of parsed.
func countTextBytes(parsed *document.Parsed) int {
	byteCount := len(parsed.Body) + len(parsed.ID)
	for _, revision := range parsed.Path {
		if revision.IsOpaque() {
			byteCount += len(revision.Hash())
		}
	}
	for index := range parsed.Attachments {
		byteCount += len(parsed.Attachments[index].Name) + len(parsed.Attachments[index].ContentType)
	}
	return byteCount
}

// isRuleError reports whether a stock peer may hold the document that err refuses. Failing a whole
// batch for such a document would stall that peer's replication permanently.
func isRuleError(err error) bool {
	invalid, _ := errors.AsType[*document.Error](err)
	return invalid != nil && invalid.ValidInCouchDB
}

// identifyRefusedDocument returns _id and _rev as they were sent, or "" for each that is not a string, and _deleted.
func identifyRefusedDocument(data []byte) (id, revision string, isDeleted bool) {
	var identity struct {
		ID       string `json:"_id"`
		Revision string `json:"_rev"`
		Deleted  any    `json:"_deleted"`
	}
	_ = json.Unmarshal(data, &identity)
	return identity.ID, identity.Revision, identity.Deleted == true
}

// completeEdits applies new_edits, which may follow the documents.
func (b *bulkRequest) completeEdits() error {
	if err := cmp.Or(b.firstParseError, b.firstBucketError); b.newEdits && err != nil {
		return err
	}
	for _, entry := range b.entries {
		if entry.local != nil || entry.result.Err != nil {
			continue
		}
		if err := applyEditMode(&entry.edit, entry.path, b.newEdits); err != nil {
			return err
		}
		if b.newEdits && edit.HasValidationFunction(&entry.edit) {
			return edit.ErrValidationFunction
		}
	}
	return nil
}

func (b *bulkRequest) write() error {
	edits, written := make([]store.Edit, 0, len(b.entries)), make([]*bulkEntry, 0, len(b.entries))
	failedWinners := b.listFailedWinners()
	for _, entry := range b.entries {
		if entry.local != nil || entry.result.Err != nil {
			continue
		}
		if entry.hasDeletedMember {
			if err := b.writer.handle.ConvertDroppedCreation(&entry.edit); err != nil {
				return err
			}
		}
		entry.edit.LastLeafError = failedWinners.CheckTombstone(&entry.edit)
		edits, written = append(edits, entry.edit), append(written, entry)
	}
	results, err := b.writer.newEditor().Write(edits)
	if err != nil {
		return err
	}
	for index, result := range results {
		written[index].result = result
	}
	b.retryWithoutHistory(written)
	b.waitForSecondCopy(written)
	if b.firstBucketError != nil {
		return b.firstBucketError
	}
	// Local documents go last: a checkpoint must not be stored before its data.
	for _, entry := range b.entries {
		if entry.local != nil {
			entry.localVersion, entry.result.Err = b.writer.writeLocalDocument(entry.local)
		}
	}
	return nil
}

// listFailedWinners returns the live revisions that were refused before the write.
func (b *bulkRequest) listFailedWinners() store.FailedWinners {
	failed := store.FailedWinners{}
	for _, entry := range b.entries {
		if entry.result.Err != nil && !entry.edit.Deleted {
			revision, _ := revtree.ParseRevisionID(cmp.Or(entry.refusedRevision, entry.edit.Parent.String())) // An invalid one is no tombstone's ancestor.
			failed.AddFailure(entry.edit.ID, revision, entry.result.Err)
		}
	}
	return failed
}

// retryWithoutHistory passes the refused edits that can be RxDB's to Handle.WriteWithoutHistory. RxDB sends _deleted with every document.
func (b *bulkRequest) retryWithoutHistory(written []*bulkEntry) {
	for _, entry := range written {
		if refusal := entry.result.Err; entry.hasDeletedMember && (errors.Is(refusal, store.ErrConflict) || errors.Is(refusal, store.ErrForbidden)) {
			entry.result.Revision, entry.result.Err = b.writer.handle.WriteWithoutHistory(entry.edit, refusal)
		}
	}
}

// waitForSecondCopy delays the response to a replicator, which would not resend the edits that this node loses with its disk.
func (b *bulkRequest) waitForSecondCopy(written []*bulkEntry) {
	var ids []string
	for _, entry := range written {
		if entry.result.Err == nil && (!b.newEdits || entry.hasDeletedMember) {
			ids = append(ids, entry.edit.ID)
		}
	}
	if len(ids) > 0 {
		b.writer.endScheduling()
		b.writer.server.node.WaitForSecondCopy(b.writer.clientContext, b.writer.handle.Database(), ids)
	}
}

// sendResults lists every document or, with new_edits=false, only the failures.
func (b *bulkRequest) sendResults() error {
	e, rowCount, status := b.writer, 0, http.StatusCreated
	var writtenIDs []string
	for _, entry := range b.entries {
		if entry.result.Err == nil && entry.local == nil && e.needsQuorum() {
			writtenIDs = append(writtenIDs, entry.edit.ID)
		}
	}
	if !e.waitForQuorum(writtenIDs...) {
		status = http.StatusAccepted
	}
	e.appendText("[")
	for _, entry := range b.entries {
		// The hub that has forwarded a request needs a row for each document, to restore their order.
		isOmitted := entry.result.Err == nil && !b.newEdits
		if isOmitted && e.scope == nil {
			continue
		}
		e.appendSeparator(rowCount)
		rowCount++
		switch {
		case isOmitted:
			e.appendText("null")
		case entry.result.Err != nil:
			failure := classifyError(entry.result.Err)
			if failure.status >= http.StatusInternalServerError {
				// A replicator would skip a failure row permanently, but retries a failed request.
				if !b.newEdits {
					return entry.result.Err
				}
				e.server.options.Logger.Error("write failed", "database", e.databaseName, "id", entry.edit.ID, "error", entry.result.Err)
			}
			e.buffer = document.AppendString(append(e.buffer, `{"id":`...), entry.edit.ID)
			if !b.newEdits {
				if failure.status == http.StatusBadRequest || failure.status == http.StatusRequestEntityTooLarge {
					failure.kind = "forbidden" // PouchDB reports such a row and continues, but aborts on any other
				}
				e.buffer = document.AppendString(append(e.buffer, `,"rev":`...), cmp.Or(entry.refusedRevision, entry.edit.Parent.String()))
			}
			e.buffer = append(appendErrorMembers(append(e.buffer, ','), failure), '}')
		case entry.local != nil:
			e.buffer = appendLocalWriteResult(e.buffer, entry.edit.ID, entry.localVersion)
		default:
			e.buffer = appendWriteResult(e.buffer, entry.edit.ID, entry.result.Revision)
		}
	}
	return e.sendText(status, "]\n")
}
