package simulation

import "math/rand/v2"

// editAgedDocument resolves the branches of d into tombstones, and then edits its winner while
// the store finds no state in its cache, as after a restart.
func (p *process) editAgedDocument(d *document, random *rand.Rand) {
	p.resolveDocument(d, random)
	w := p.prepareEdit(d, random)
	p.coldEditCount.Add(1)
	defer p.coldEditCount.Add(-1)
	p.extendRepeatedly(w, random)
}

// evictsWideState implements store.Options.EvictsWideState.
func (r *replica) evictsWideState() bool { return r.coldEditCount.Load() > 0 }
