package store

// Release d3e9d77 selects another winner than CouchDB among some hashes that are not 32 hexadecimal
// digits; see revtree.State.HasAmbiguousWinner. This file keeps a fleet with both versions on one winner.

// DisambiguateWinners extends each ambiguous winner among entries with a copy of itself, which wins by
// its generation on every version. It reports whether it wrote one. The writes are not yet durable.
func (d *Database) DisambiguateWinners(entries []Entry) (isChanged bool, err error) {
	var ids []string
	for index := range entries {
		if entries[index].HasAmbiguousWinner {
			ids = append(ids, entries[index].ID)
		}
	}
	err = d.updateAmbiguousWinners(ids, func(t *transaction, c *change) {
		winner := *c.state.Winner()
		_, err := t.loadHeldContent(c, &winner)
		if err == nil {
			_, err = d.WithAccess(FullAccess).applyEdit(t, c, &Edit{
				Parent: winner.ID, Deleted: winner.Deleted, Body: winner.Body, Channels: winner.Channels, Attachments: winner.Attachments,
			})
		}
		isChanged = isChanged || err == nil
		if err != nil && !c.isHidden {
			d.raiseAlarm("a peer of an older version selects another winner: "+err.Error(), c.id)
		}
	})
	return isChanged, err
}

// updateAmbiguousWinners calls mutate for each of ids whose stored state has an ambiguous winner.
func (d *Database) updateAmbiguousWinners(ids []string, mutate func(*transaction, *change)) error {
	return d.updateInBatches(len(ids), new(durabilityPoint),
		func(index int) (string, int) { return ids[index], 0 },
		func(t *transaction, index int) error {
			c := t.byID[ids[index]]
			if err := t.load(c); err != nil || !c.state.HasAmbiguousWinner() {
				return err
			}
			mutate(t, c)
			return nil
		})
}
