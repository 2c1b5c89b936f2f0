package store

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
	w := newIndexWriter(d.space)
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
		w.setCounters(&effect.counters)
	}
	w.flush(t.batch)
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
