package cli

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/backoff"
	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/dump"
	"github.com/portmere/coppice/internal/edit"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/remote"
	"github.com/portmere/coppice/internal/revtree"
)

type revisionKey struct {
	ID       string             `json:"id"`
	Revision revtree.RevisionID `json:"rev"`
}

// importEntry is a document, how it is written, and the outcome.
type importEntry struct {
	dump.Record
	// isSibling is set if the document follows another revision of its id, which makes both leaves.
	isSibling bool
	// isReplicated stores Revision as it is. Otherwise Revision is the parent of a new edit.
	isReplicated bool
	isUnchanged  bool
	// matchesLeaf tells that a replicated entry is already stored with the same content.
	matchesLeaf bool
	// mayBeEdited makes an unverified document count as edited. An edited one is stored as a child of its _rev.
	mayBeEdited bool
	// minGeneration keeps the entry the winner of its document. With isUnplanned it is unknown.
	minGeneration uint64
	isUnplanned   bool
	// exportedRevision is Revision before selectRevision.
	exportedRevision revtree.RevisionID
	verdict          dump.Verdict
	refusal          client.WriteResult
}

// selectRevision gives a replicated entry a new revision if it was edited.
func (e *importEntry) selectRevision() {
	if !e.matchesLeaf && e.verdict != dump.Edited {
		e.verdict = dump.VerifyContent(e.Record)
	}
	e.exportedRevision = e.Revision
	if e.verdict == dump.Edited && e.isUnplanned {
		e.refusal = client.WriteResult{Error: "edited", Reason: "the content differs from its checksum; import it without --unedited"}
	} else if e.verdict == dump.Edited || e.verdict == dump.Unverified && e.mayBeEdited {
		e.Record, e.verdict = dump.ConvertToChild(e.Record), dump.Edited
	}
	for e.Revision.Generation() < e.minGeneration {
		e.Record = dump.ConvertToChild(e.Record)
	}
}

func (e *importEntry) hasValidationFunction() bool {
	if !document.IsDesignID(e.ID) {
		return false
	}
	parsed, err := document.ParseValue(e.Text)
	return err == nil && edit.HasValidationFunction(new(edit.Convert(&parsed)))
}

// importBatch holds documents of which none depends on the outcome of another.
type importBatch struct {
	client   *client.Client
	database string

	entries    []*importEntry
	ids        map[string]bool
	byRevision map[revisionKey]*importEntry // the entries that have a revision
	byteCount  int
	// isReplicated is what every entry had when it was added.
	isReplicated bool
	isDryRun     bool
	result       chan error
}

func newImportBatch(c *client.Client, database string) *importBatch {
	return &importBatch{client: c, database: database, ids: map[string]bool{}, byRevision: map[revisionKey]*importEntry{}, result: make(chan error, 1)}
}

func (b *importBatch) canAdd(entry *importEntry) bool {
	isIndependent := !b.ids[entry.ID] || (entry.isReplicated || entry.isSibling) && b.byRevision[revisionKey{entry.ID, entry.Revision}] == nil
	maxEntries, maxBytes := maxBatchDocuments, maxBatchBytes
	if entry.isSibling { // Neither a sync nor a kill may find a part of a document's leaves.
		maxEntries, maxBytes = maxExtendedBatchDocuments, maxExtendedBatchBytes
	}
	return isIndependent && entry.isReplicated == b.isReplicated && len(b.entries) < maxEntries && b.byteCount+len(entry.Text) <= maxBytes
}

func (b *importBatch) add(entry *importEntry) {
	b.entries, b.byteCount, b.ids[entry.ID] = append(b.entries, entry), b.byteCount+len(entry.Text), entry.ID != ""
	b.isReplicated = entry.isReplicated
	if !entry.Revision.IsZero() {
		b.byRevision[revisionKey{entry.ID, entry.Revision}] = entry
	}
}

func (b *importBatch) send(ctx context.Context) error {
	if len(b.byRevision) > 0 {
		// A replicated revision replaces a damaged document, which cannot be read.
		if err := retryWhileBusy(ctx, func() error { return b.classifyRevisions(ctx) }); err != nil && (!b.isReplicated || remote.GetStatusCode(err) != http.StatusInternalServerError) {
			return err
		}
	}
	var replicated, edited []*importEntry
	for _, entry := range b.entries {
		switch {
		case entry.isUnchanged, entry.refusal.Error != "":
		case entry.isReplicated:
			if entry.selectRevision(); entry.refusal.Error == "" {
				replicated = append(replicated, entry)
			}
		case entry.hasValidationFunction(): // would fail the whole request
			entry.refusal = client.WriteResult{Error: "not_implemented", Reason: edit.ErrValidationFunction.Error()}
		default:
			edited = append(edited, entry)
		}
	}
	if b.isDryRun {
		return nil
	}
	if err := retryWhileBusy(ctx, func() error { return b.writeEntries(ctx, replicated, false) }); err != nil {
		return err
	}
	return retryWhileBusy(ctx, func() error { return b.writeEntries(ctx, edited, true) })
}

// retryWhileBusy repeats a request that the server has refused for lack of memory, and so has not applied, for about a minute.
func retryWhileBusy(ctx context.Context, send func() error) error {
	const maxRetryCount = 20
	delays := backoff.Backoff{Min: 100 * time.Millisecond, Max: 4 * time.Second}
	for retryCount := 0; ; retryCount++ {
		err := send()
		if !isMemoryExhausted(err) || retryCount == maxRetryCount {
			return err
		}
		if !notify.Sleep(ctx, delays.ComputeDelay(retryCount)) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// classifyRevisions decides what each _rev without _revisions means. It is kept if the database has
// never held the document, so that the same revision on a device is no conflict.
func (b *importBatch) classifyRevisions(ctx context.Context) error {
	var listing struct {
		Rows []struct {
			ID string `json:"id"` // absent if the key is not found
		} `json:"rows"`
	}
	request := map[string]any{"keys": slices.Collect(maps.Keys(b.ids))}
	if err := b.client.DoJSON(ctx, http.MethodPost, client.JoinPath(b.database, "_all_docs"), request, &listing); err != nil {
		return err
	}
	isHeld := map[string]bool{}
	for _, row := range listing.Rows {
		isHeld[row.ID] = true
	}
	var heldKeys []revisionKey
	for key, entry := range b.byRevision {
		entry.isReplicated = b.isReplicated || !isHeld[key.ID] || entry.isSibling
		if isHeld[key.ID] {
			heldKeys = append(heldKeys, key)
		}
	}
	if len(heldKeys) == 0 {
		return nil
	}
	return b.compareWithLeaves(ctx, heldKeys)
}

// compareWithLeaves marks each entry whose revision is a leaf as unchanged, or else as an edit of that leaf.
// A replicated entry cannot be an edit, and is sent even if unchanged, because it may extend the history.
func (b *importBatch) compareWithLeaves(ctx context.Context, keys []revisionKey) error {
	request, err := json.Marshal(map[string]any{"docs": keys})
	if err != nil {
		return err
	}
	response, err := b.client.Do(ctx, http.MethodPost, client.JoinPath(b.database, "_bulk_get"), "application/json", bytes.NewReader(request))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return dump.Read(response.Body, new(dump.Summary), func(leaf dump.Record) error {
		switch entry := b.byRevision[revisionKey{leaf.ID, leaf.Revision}]; {
		case entry == nil:
		case !b.isReplicated:
			entry.isReplicated, entry.isUnchanged = false, hasSameContent(entry.Text, leaf.Text)
		case hasSameContent(entry.Text, leaf.Text):
			entry.matchesLeaf = true
		case entry.mayBeEdited:
			entry.verdict = dump.Edited
		default:
			entry.refusal = client.WriteResult{Error: "different_content", Reason: "the revision is stored with other content; to edit it, pass --edited, or omit _revisions and new_edits"}
		}
		return nil
	})
}

// hasSameContent compares two valid documents. The attachments of the second are stubs.
func hasSameContent(importedText, storedText []byte) bool {
	imported, _ := document.ParseValue(importedText)
	stored, _ := document.ParseValue(storedText)
	if imported.Deleted || stored.Deleted {
		return imported.Deleted == stored.Deleted
	}
	slices.SortFunc(imported.Attachments, func(a, b document.AttachmentInput) int { return strings.Compare(a.Name, b.Name) })
	hasSameAttachments := slices.EqualFunc(imported.Attachments, stored.Attachments, func(input, stub document.AttachmentInput) bool {
		digest, _ := document.ParseDigest(stub.Digest)
		return input.Name == stub.Name && (input.Stub || input.ContentType == stub.ContentType && md5.Sum(input.Data) == digest)
	})
	hashBody := func(body []byte) revtree.RevisionID {
		return document.ComputeRevisionID(revtree.RevisionID{}, false, body, nil)
	}
	return hasSameAttachments && (bytes.Equal(imported.Body, stored.Body) || hashBody(imported.Body) == hashBody(stored.Body))
}

func (b *importBatch) writeEntries(ctx context.Context, entries []*importEntry, newEdits bool) error {
	if len(entries) == 0 {
		return nil
	}
	// A large entry is alone in its batch, unless it has siblings.
	if entry := entries[0]; len(entries) == 1 && len(entry.Text) > maxInlineBytes && entry.ID != "" && !strings.HasPrefix(entry.ID, document.LocalPrefix) {
		return b.writeMultipart(ctx, entry, newEdits)
	}
	request := fmt.Appendf(make([]byte, 0, b.byteCount+len(entries)+32), `{"new_edits":%t,"docs":[`, newEdits)
	for _, entry := range entries {
		request = append(append(request, entry.Text...), ',')
	}
	var rows []client.WriteResult
	if err := b.client.DoJSON(ctx, http.MethodPost, client.JoinPath(b.database, "_bulk_docs"), append(request[:len(request)-1], "]}"...), &rows); err != nil {
		return err
	}
	for index, row := range rows {
		if !newEdits { // the response lists only failures
			index = slices.IndexFunc(entries, func(entry *importEntry) bool { return entry.ID == row.ID && entry.Revision.String() == row.Revision })
		}
		if index < 0 || index >= len(entries) {
			return fmt.Errorf("the server answered for document %q, which the request did not contain: %s", row.ID, row.Reason)
		}
		entries[index].refusal = row
	}
	return nil
}

func isMemoryExhausted(err error) bool {
	failure, _ := errors.AsType[*remote.StatusError](err)
	return failure != nil && failure.Reason == remote.ReasonMemoryExhausted
}
