package store

import "cmp"

// commit encodes the changed documents, then assigns their sequences and applies them in one batch.
func (t *transaction) commit(point *durabilityPoint) error {
	d := t.database
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	hasOtherKeys := !t.batch.Empty()
	hasWork, subscription := hasOtherKeys, *d.subscription.Load()
	for index := range t.changes {
		if c := &t.changes[index]; c.isModified || c.isRewritten {
			c.buildNextHeader(subscription)
		} else {
			c.next = c.previous
		}
	}
	// The documents of one partition share a codebook, which stays in the processor's cache.
	for _, c := range t.sortChanges(func(a, b *change) int { return cmp.Compare(a.next.partition, b.next.partition) }) {
		if c.isModified || c.isRewritten {
			var err error
			if *buffer, err = t.encode(*buffer, c); err != nil {
				return err
			}
		}
		hasWork = hasWork || c.record != nil || c.affectsMarker(subscription) && d.rechecks.differs(c.id, c.computeMarker(d.rechecks.find(c.id), subscription))
	}
	if !hasWork {
		return nil
	}
	if err := t.checkSpace(hasOtherKeys); err != nil {
		return err
	}

	ticket, err := t.apply()
	if err != nil || ticket == 0 {
		return err
	}
	point.ticket = ticket
	// A document that was updated by itself is likely to be used again. Bulk loads would only evict.
	if c := &t.changes[0]; len(t.changes) == 1 && c.record != nil && c.previous.exists() {
		d.engine.documents.add(documentKey{d.space, c.id}, &c.next, c.payload, ticket)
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
			c.next.sequence = sequence
			w.deleteDocument(c.id, &c.previous)
			w.addDocument(c.id, &c.next, c.origin, c.record)
		case c.isRewritten:
			c.next.sequence, c.next.flags = c.previous.sequence, c.next.flags|flagRewritten
			w.setRecord(c.id, &c.next, c.record)
		}
	}
	w.sortOperations()
}

// apply returns the ticket of the commit, or 0 if there was nothing to write.
func (t *transaction) apply() (uint64, error) {
	d := t.database
	w := newIndexWriter(d.space)
	defer w.release()
	t.prepareKeys(w)

	p := &d.engine.pipeline
	p.applyMutex.Lock()
	defer p.applyMutex.Unlock()
	if err := d.closed.get(); err != nil {
		return 0, err
	}
	effect := publication{counters: d.applied}
	subscription := *d.subscription.Load()
	for index := range t.changes {
		c := &t.changes[index]
		if c.record != nil && c.previous.exists() {
			d.engine.documents.invalidate(documentKey{d.space, c.id}, p.startedTicket.Load()+1)
		}
		if c.isModified {
			c.next.sequence = resolveSequence(c.next.sequence, d.applied.sequence)
			effect.counters.sequence = c.next.sequence
			effect.counters.add(&c.previous, -1)
			effect.counters.add(&c.next, 1)
			effect.database, effect.channels = d, append(effect.channels, c.next.channels)
			d.blobIndex.applyChange(t, c)
		}
		if c.affectsMarker(subscription) {
			d.setRecheck(t.batch, c.id, c.computeMarker(d.rechecks.find(c.id), subscription))
		}
	}
	w.flush(t.batch, d.applied.sequence)
	if effect.database != nil {
		key := w.take(d.space.appendPrefix(w.buffer, kindCounters))
		t.batch.set(key, w.take(effect.counters.appendTo(w.buffer)))
	}
	if t.batch.Empty() {
		return 0, nil
	}
	d.startedSequence.Store(effect.counters.sequence)
	ticket, err := p.apply(t.batch.Batch, effect)
	if err != nil {
		return 0, err
	}
	d.applied = effect.counters
	d.appliedSequence.Store(effect.counters.sequence)
	return ticket, nil
}
