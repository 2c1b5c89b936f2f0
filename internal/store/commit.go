package store

import "slices"

// commit encodes the changed documents, then assigns their sequences and applies them in one batch.
func (t *transaction) commit(point *durabilityPoint) error {
	d := t.database
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	hasWork := !t.batch.Empty()
	for index := range t.changes {
		c := &t.changes[index]
		if c.isModified || c.isRewritten {
			var err error
			if *buffer, err = t.encode(*buffer, c); err != nil {
				return err
			}
		}
		hasWork = hasWork || c.record != nil || c.recheck != recheckKeep && d.rechecks.differs(c.id, c.recheck == recheckMark, c.announced)
	}
	if !hasWork {
		return nil
	}
	if err := d.engine.checkWritable(); err != nil {
		return err
	}

	ticket, err := t.apply()
	if err != nil || ticket == 0 {
		return err
	}
	point.ticket = ticket
	// A document that was updated by itself is likely to be used again. Bulk loads would only evict.
	if c := &t.changes[0]; len(t.changes) == 1 && c.record != nil && c.previous.exists() {
		d.engine.documents.add(documentKey{d.space, c.id}, c.next, c.payload, ticket)
	}
	return nil
}

// apply returns the ticket of the commit, or 0 if there was nothing to write.
func (t *transaction) apply() (uint64, error) {
	d := t.database
	p := &d.engine.pipeline
	p.applyMutex.Lock()
	defer p.applyMutex.Unlock()
	if err := d.closed.get(); err != nil {
		return 0, err
	}
	effect := publication{counters: d.applied}
	subscription := *d.subscription.Load()
	w := indexWriter{batch: t.batch, space: d.space}
	for index := range t.changes {
		c := &t.changes[index]
		if c.record != nil && c.previous.exists() {
			d.engine.documents.invalidate(documentKey{d.space, c.id}, p.startedTicket.Load()+1)
		}
		switch {
		case c.isModified:
			effect.counters.sequence++
			c.next.sequence = effect.counters.sequence
			effect.counters.add(&c.previous, -1)
			effect.counters.add(&c.next, 1)
			effect.database, effect.channels = d, append(effect.channels, c.next.channels)
			w.deleteDocument(c.id, &c.previous)
			w.addDocument(c.id, &c.next, c.origin, c.record)
		case c.isRewritten:
			c.next.sequence, c.next.flags = c.previous.sequence, c.next.flags|flagRewritten
			w.setRecord(c.id, &c.next, c.record)
		default:
			c.next = c.previous
		}
		isOutside := c.next.isHeld() && !subscription.meetsAudience(c.next.channels)
		if c.isModified && isOutside || c.recheck != recheckKeep {
			d.setRecheck(t.batch, c.id, isOutside || c.recheck == recheckMark, c.announced)
		}
	}
	if effect.database != nil {
		t.batch.set(d.space.appendPrefix(w.key[:0], kindCounters), effect.counters.appendTo(w.value[:0]))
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

// An indexWriter adds the keys of documents to a batch.
type indexWriter struct {
	batch      writeBatch
	space      keyspace
	key, value []byte
}

// visitChannels visits the index channels of h: the whole feed, then its history.
func visitChannels(h *header, visit func(channel []byte, inAudience bool)) {
	visit(nil, true)
	for channel, inAudience := range h.channels.all() {
		visit(channel, inAudience)
	}
}

// deleteDocument deletes every key of h except its pointer.
func (w *indexWriter) deleteDocument(id string, h *header) {
	if !h.exists() {
		return
	}
	if w.key = w.space.appendRecordKey(w.key[:0], h.partition, h.sequence); h.flags&flagRewritten != 0 {
		w.batch.delete(w.key)
	} else {
		w.batch.singleDelete(w.key)
	}
	visitChannels(h, func(channel []byte, inAudience bool) {
		w.key = w.space.appendChannelKey(w.key[:0], channel, h.sequence)
		w.batch.singleDelete(w.key)
		if inAudience && h.flags&flagConflicted != 0 {
			w.key = w.space.appendScopedKey(w.key[:0], kindConflict, string(channel), id)
			w.batch.delete(w.key)
		}
	})
}

func (w *indexWriter) addDocument(id string, h *header, origin uint64, record []byte) {
	w.setRecord(id, h, record)
	visitChannels(h, func(channel []byte, inAudience bool) {
		w.key = w.space.appendChannelKey(w.key[:0], channel, h.sequence)
		w.value = h.appendEntry(w.value[:0], id, origin, inAudience)
		w.batch.set(w.key, w.value)
		if inAudience && h.flags&flagConflicted != 0 {
			w.key = w.space.appendScopedKey(w.key[:0], kindConflict, string(channel), id)
			w.batch.set(w.key, nil)
		}
	})
}

func (w *indexWriter) setRecord(id string, h *header, record []byte) {
	w.key = w.space.appendRecordKey(slices.Grow(w.key[:0], 64), h.partition, h.sequence)
	w.batch.set(w.key, record)
	w.key, w.value = w.space.appendKey(w.key[:0], kindPointer, id), h.appendPointer(slices.Grow(w.value[:0], 128))
	w.batch.set(w.key, w.value)
}
