package store

import (
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/internal/store/repair"
)

// salvageLeaves precedes the replacement of a corrupt wide state by one with the version vector received. If that would
// delete a readable leaf, it sets c.state to all of them. The caller stores the result only together with what it has received.
func (t *transaction) salvageLeaves(c *change, received revtree.VersionVector) (isSalvaged bool, _ error) {
	if c.loadError == nil || c.previous.Flags&layout.FlagWide == 0 || c.isPulledOnly() || c.isModified {
		return false, nil
	}
	c.state = new(revtree.State) // An earlier, refused mutation may have salvaged it.
	r := repairReader{layoutReader{t.reader}}
	assembler, err := repair.CollectReadableParts(r, c.id)
	if err != nil || assembler.IsCoveredBy(c.id, received) {
		return false, err
	}
	salvage := revtree.Salvage{
		DocumentID: c.id, Writer: revtree.WriterID(t.database.engine.store.generateID()), ChannelHistory: c.previous.Channels.GetHistory(),
	}
	if stored, err := t.reader.readRecord(c.id, &c.previous); err == nil {
		salvage.ReadHead(stored.Payload)
	}
	state, fingerprints, err := repair.BuildSalvagedState(r, assembler, salvage, &c.previous)
	if state != nil {
		c.state, c.hasOwnEdit = state, true
		pruned := c.getPruned()
		for _, fingerprint := range fingerprints {
			pruned.entries = append(pruned.entries, prunedRevision{fingerprint.Block, fingerprint.Hash})
		}
	}
	return state != nil, err
}
