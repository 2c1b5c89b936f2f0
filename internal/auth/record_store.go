package auth

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/auth/statement"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store"
)

// storedRecord is a document of DatabaseName. Each live leaf holds the statement at the same index.
type storedRecord struct {
	id         string
	leaves     []revtree.RevisionID
	statements []statement.Statement
}

func (s storedRecord) exists() bool { return len(s.statements) > 0 }

// readStatements returns no leaves for a missing or deleted document.
func readStatements(handle *store.Handle, id string) (storedRecord, error) {
	stored := storedRecord{id: id}
	err := handle.View(id, func(document *store.Document) error {
		for _, leaf := range document.State.Leaves() {
			if leaf.Deleted {
				continue
			}
			leaf, err := document.LoadLeaf(leaf)
			if err != nil {
				return err
			}
			decoded, err := statement.Decode(id, leaf.Body)
			if err != nil {
				return err
			}
			stored.leaves, stored.statements = append(stored.leaves, leaf.ID), append(stored.statements, decoded)
		}
		return nil
	})
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return storedRecord{id: id}, fmt.Errorf("read %s/%s: %w", DatabaseName, id, err)
	}
	return stored, nil
}

// isStoreFailure tells an error of the whole database from that of one unreadable record.
func isStoreFailure(err error) bool {
	return errors.Is(err, store.ErrClosed) || errors.Is(err, store.ErrUnavailable)
}

// versioned is a stored record with the merge of its current statements.
type versioned[R any] struct {
	storedRecord
	value R
}

// readRecord returns the record with the given id. The value also reflects unstored, which makes the result unfit for addUpdate.
func readRecord[R record[R]](handle *store.Handle, id string, unstored ...statement.Statement) (versioned[R], error) {
	stored, err := readStatements(handle, id)
	stored.statements = append(stored.statements, unstored...)
	value, decodeError := mergeStatements[R](stored.statements)
	if err = errors.Join(err, decodeError); err != nil {
		return versioned[R]{storedRecord: storedRecord{id: id}}, err
	}
	return versioned[R]{stored, value}, nil
}

// mergeStatements combines the current ones among the statements of one record.
func mergeStatements[R record[R]](statements []statement.Statement) (merged R, err error) {
	for index, current := range statement.SelectCurrent(statements) {
		var value R
		if err := json.Unmarshal(current.Content, &value); err != nil {
			return merged, fmt.Errorf("read %s/%s: %w", DatabaseName, current.RecordID, err)
		} else if index > 0 {
			value = merged.mergeConflict(value)
		}
		merged = value
	}
	return merged, nil
}

// listRecords visits the records whose id has prefix, in id order, with the rest of the id.
func listRecords[R record[R]](handle *store.Handle, prefix string, visit func(name string, value R)) error {
	if handle == nil {
		return nil
	}
	end := strings.TrimSuffix(prefix, ":") + ";" // the successor of every id with the prefix
	var ids []string
	err := handle.ListDocuments(store.IDRange{Start: &prefix, End: &end, ExclusiveEnd: true}, func(entry store.Entry) bool {
		ids = append(ids, entry.ID)
		return true
	})
	if err != nil {
		return err
	}
	for _, id := range ids {
		stored, err := readRecord[R](handle, id)
		if err != nil {
			return err
		}
		if stored.exists() {
			visit(id[len(prefix):], stored.value)
		}
	}
	return nil
}

// recordBatch collects record updates for one write.
type recordBatch struct {
	updates []recordUpdate
	edits   []store.Edit
}

type recordUpdate struct {
	previous storedRecord
	content  any
}

// addUpdate supersedes every statement of previous with value.
func addUpdate[R any](batch *recordBatch, previous versioned[R], value R) {
	batch.updates = append(batch.updates, recordUpdate{previous.storedRecord, value})
}

// addStatements stores added, of which none supersedes another, and removes the leaves of previous that they cover.
func (b *recordBatch) addStatements(previous storedRecord, added ...statement.Statement) {
	var coveredIndexes []int
	for index, stored := range previous.statements {
		if stored.IsCoveredBy(added) {
			coveredIndexes = append(coveredIndexes, index)
		}
	}
	for index, s := range added {
		edit := store.Edit{ID: previous.id, Body: s.Encode()}
		// Each edit can fail alone, so it replaces only a leaf that its own statement covers.
		position := slices.IndexFunc(coveredIndexes, func(covered int) bool { return previous.statements[covered].IsCoveredBy([]statement.Statement{s}) })
		if position >= 0 {
			edit.Parent = previous.leaves[coveredIndexes[position]]
			coveredIndexes = slices.Delete(coveredIndexes, position, position+1)
		} else if previous.exists() || index > 0 {
			// A concurrent statement starts a branch. The signature identifies the whole body.
			edit.Path = []revtree.RevisionID{revtree.NewHashedRevisionID(1, [16]byte(s.Signature))}
		}
		b.edits = append(b.edits, edit)
	}
	for _, index := range coveredIndexes {
		b.edits = append(b.edits, store.Edit{ID: previous.id, Parent: previous.leaves[index], Deleted: true, Body: []byte("{}")})
	}
}

// getWriterID names this run of the hub in a statement.Version.
func (r *replica) getWriterID() string {
	return strconv.FormatUint(r.handle.Load().Database().CurrentEpoch().ID, 36)
}

// commit signs the updates of batch, writes it durably and applies it to the replica. It requires writeMutex.
func (r *replica) commit(batch *recordBatch) error {
	signedByID := make(map[string]statement.Statement, len(batch.updates))
	for _, update := range batch.updates {
		var version statement.Version
		for _, previous := range update.previous.statements {
			version = version.Join(previous.Version)
		}
		updated, err := statement.New(update.previous.id, version.Advance(r.getWriterID()), update.content)
		if err != nil {
			return err
		}
		signed := updated.Sign(r.identity.Load().privateKey)
		signedByID[update.previous.id] = signed
		batch.addStatements(update.previous, signed)
	}
	if len(batch.edits) == 0 {
		return nil
	}
	for attempt, edits := 1, batch.edits; len(edits) > 0; attempt++ {
		if attempt == maxCommitAttempts {
			clear(signedByID)
		}
		var err error
		if edits, err = r.writeEdits(edits, signedByID); err != nil {
			return err
		}
	}
	return r.refresh()
}

// maxCommitAttempts bounds the writes of one commit. Each repetition follows another replicated change of the same record.
const maxCommitAttempts = 16

// writeEdits stores edits. writeMutex does not exclude a sync, which may have replaced the leaves of a record since they were read.
// If signedByID has a statement for that record, the result has the edits that store it beside the replicated one.
func (r *replica) writeEdits(edits []store.Edit, signedByID map[string]statement.Statement) (remaining []store.Edit, _ error) {
	handle := r.handle.Load()
	tombstones := slices.DeleteFunc(slices.Clone(edits), func(edit store.Edit) bool { return !edit.Deleted })
	edits = slices.DeleteFunc(slices.Clone(edits), func(edit store.Edit) bool { return edit.Deleted })
	results, err := handle.Write(edits)
	if err != nil {
		return nil, fmt.Errorf("write to %s: %w", DatabaseName, err)
	}
	var retry recordBatch
	isRetried := map[string]bool{}
	for index, result := range results {
		id := edits[index].ID
		signed, isUpdate := signedByID[id]
		if result.Err == nil || isRetried[id] {
			continue
		} else if !isUpdate || !errors.Is(result.Err, store.ErrConflict) {
			return nil, fmt.Errorf("write %s/%s: %w", DatabaseName, id, result.Err)
		}
		stored, err := readStatements(handle, id)
		if err != nil {
			return nil, err
		}
		if isRetried[id] = true; !signed.IsCoveredBy(stored.statements) {
			retry.addStatements(stored, signed)
		}
	}
	// A leaf is deleted only once the statement that supersedes it is stored.
	return retry.edits, deleteLeaves(handle, slices.DeleteFunc(tombstones, func(edit store.Edit) bool { return isRetried[edit.ID] }))
}

// deleteLeaves skips a leaf that a sync has replaced.
func deleteLeaves(handle *store.Handle, tombstones []store.Edit) error {
	if len(tombstones) == 0 {
		return nil
	}
	results, err := handle.Write(tombstones)
	if err != nil {
		return fmt.Errorf("write to %s: %w", DatabaseName, err)
	}
	for index, result := range results {
		if result.Err != nil && !errors.Is(result.Err, store.ErrConflict) {
			return fmt.Errorf("write %s/%s: %w", DatabaseName, tombstones[index].ID, result.Err)
		}
	}
	return nil
}

// scanChanges visits, in pages, the ids of the records that changed after *position, and advances it.
func scanChanges(handle *store.Handle, position *atomic.Uint64, visit func(ids []string) error) error {
	for target := handle.Database().DurableSequence(); position.Load() < target; {
		page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: position.Load()}}, Limit: feedPageSize})
		if err != nil {
			return fmt.Errorf("read the changes of %s: %w", DatabaseName, err)
		}
		ids := make([]string, len(page.Entries))
		for index, entry := range page.Entries {
			ids[index] = entry.ID
		}
		if err := visit(ids); err != nil {
			return err // The next call reads this page again.
		}
		if page.Complete {
			page.Through = max(page.Through, target)
		}
		position.Store(page.Through)
	}
	return nil
}
