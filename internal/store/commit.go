package store

import (
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/notify"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/queries"
)

// commit encodes the changed documents, then assigns their sequences and applies them in one batch.
func (t *transaction) commit(point *durabilityPoint) error {
	d := t.database
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], t.estimatedBytes)
	hasOtherKeys := !t.batch.Empty()
	indexes, hasDesignChange := queries.Update{Indexes: d.indexes, Reader: newQueryReader(t.reader), Batch: t.batch}, false
	defer d.indexes.LockShared()()
	if d.IsSealed() {
		return ErrSealed
	}
	hasWork, subscription := hasOtherKeys, *d.subscription.Load()
	for index := range t.changes {
		c := &t.changes[index]
		c.next = c.previous
		if c.isModified || c.isRewritten {
			if err := checkShard(d.partitioning.ownShard, c.id); err != nil {
				return err
			}
			d.updateRegister(c)
			c.buildNextHeader(subscription != nil || d.isTablet())
			hasDesignChange = hasDesignChange || document.IsDesignID(c.id)
			var err error
			if c.isModified { // This precedes encode, which releases the bodies of a wide state.
				err = indexes.AddChange(queries.Change{
					ID: c.id, Previous: &c.previous, Next: &c.next, PreviousWinner: &c.previousWinner, NextState: c.state, LoadError: c.loadError,
				})
			}
			if err == nil {
				*buffer, err = t.encode(*buffer, c)
			}
			if err != nil {
				return err
			}
		}
		hasWork = hasWork || c.record != nil || c.affectsMarker(subscription) && d.refetches.differs(c.id, c.computeMarker(d.refetches.find(c.id), subscription))
	}
	if !hasWork {
		return nil
	}
	if err := t.checkSpace(hasOtherKeys); err != nil {
		return err
	}

	commitIndex, err := t.apply()
	if err != nil || commitIndex == 0 {
		return err
	}
	point.commitIndex = commitIndex
	t.logReferences()
	t.updatePendingIndex()
	t.noteReassignments()
	t.finishHistory()
	if hasDesignChange || indexes.HasObsoleteEntries {
		d.noteDefinitionChange()
	}
	// A document that was updated by itself is likely to be used again. Bulk loads would only evict.
	if c := &t.changes[0]; len(t.changes) == 1 && c.record != nil && c.previous.Exists() {
		d.engine.documents.add(documentKey{d.space, c.id}, &c.next, c.payload, commitIndex)
	}
	return nil
}

// prepareKeys gives the modified documents provisional sequences, and adds all changed keys to w.
func (t *transaction) prepareKeys(w *indexWriter) {
	var sequence uint64 = provisionalSequence
	for index := range t.changes {
		switch c := &t.changes[index]; {
		case c.isModified:
			sequence++
			c.next.Sequence = sequence
			w.deleteDocument(c.id, &c.previous)
			w.addDocument(c.id, &c.next, c.origin, c.record)
		case c.isRewritten:
			c.next.Sequence, c.next.Flags = c.previous.Sequence, c.next.Flags|layout.FlagRewritten
			w.setRecord(c.id, &c.next, c.record)
		}
	}
	w.sortOperations()
}

// apply returns the commit index of the commit, or 0 if there was nothing to write.
func (t *transaction) apply() (uint64, error) {
	d := t.database
	if err := d.engine.checkClock(); err != nil {
		return 0, err
	}
	w := newIndexWriter(d.space)
	defer w.release()
	t.prepareKeys(w)
	t.batch.Reserve(w.estimateBytes())
	t.prepareRecentChanges()
	notify.Send(d.engine.ballastWake)
	return d.engine.Apply(kv.Commit{Batch: t.batch, Prepare: func(commitIndex uint64) (kv.Publisher, error) { return t.assignSequences(w, commitIndex) }})
}

// assignSequences completes the batch under the commit lock.
func (t *transaction) assignSequences(w *indexWriter, commitIndex uint64) (kv.Publisher, error) {
	d := t.database
	if err := d.closed.Err(); err != nil {
		return nil, err
	}
	update := d.feed.beginUpdate()
	subscription := *d.subscription.Load()
	for index := range t.changes {
		c := &t.changes[index]
		if c.record != nil && c.previous.Exists() {
			d.engine.documents.invalidate(documentKey{d.space, c.id}, commitIndex)
		}
		if c.isModified {
			c.next.Sequence = resolveSequence(c.next.Sequence, d.feed.applied.Sequence)
			update.addChange(&c.previous, &c.next)
			d.blobIndex.applyChange(t, c)
			if c.hasOwnEdit {
				d.feed.ownEditSequence.Store(c.next.Sequence)
			}
		}
		if c.record != nil {
			d.engine.recent.applyChange(d.space, c)
		}
		if c.affectsMarker(subscription) {
			d.setRefetch(t.batch, c.id, c.computeMarker(d.refetches.find(c.id), subscription))
		}
	}
	t.appendHistoryLog()
	w.flush(t.batch, d.feed.applied.Sequence)
	if len(update.channels) == 0 {
		return nil, nil
	}
	key := w.take(d.space.AppendPrefix(w.buffer, layout.KindCounters))
	t.batch.Set(key, w.take(update.counters.AppendTo(w.buffer)))
	return update, nil
}
