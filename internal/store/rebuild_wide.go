package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// A wideSalvager builds a new state from the readable parts of each wide document that is not whole.
type wideSalvager struct {
	*rebuilder
	database *Database
	damaged  damagedIDs
	totals   *layout.Counters
	// rejected holds, by id, the header of the newest readable record whose state is not readable.
	rejected map[string]layout.Header
}

// salvageDocuments follows rebuildIndexes, and needs the salvaged pointers.
func (l *wideSalvager) salvageDocuments() error {
	bounds := kv.NewPrefixRange(l.database.space.AppendPrefix(nil, layout.KindWide))
	for {
		var id string
		isFound := false
		if err := l.Scan(bounds, func(key, _ []byte) error {
			suffix := binread.Decoder{Data: key[layout.KeyPrefixLength:]}
			id, isFound = string(suffix.ReadField()), true
			bounds.Lower = kv.ComputeSuccessor(bytes.Clone(key))
			return kv.ErrStopIteration
		}); err != nil || !isFound {
			return err
		}
		parts := kv.NewPrefixRange(l.database.space.AppendWidePrefix(nil, id))
		if err := errors.Join(l.salvageDocument(id, parts), l.flush(), l.store.closing.Err()); err != nil {
			return err
		}
		bounds.Lower = slices.MaxFunc([][]byte{bounds.Lower, parts.Upper}, bytes.Compare)
	}
}

func (l *wideSalvager) salvageDocument(id string, parts kv.Range) error {
	space := l.database.space
	kept, err := l.getHeader(space, id)
	if err != nil || kept.Flags&layout.FlagWide != 0 {
		return err
	}
	latest, err := l.findLatestHeader(id)
	if err != nil {
		return err
	}
	l.batch.DeleteRange(parts.Lower, parts.Upper)
	if kept.Exists() && latest.Sequence == kept.Sequence {
		return nil // The parts belong to a state that was dropped or replaced.
	}
	l.damaged.add(id)
	// The upstream has sent every leaf, and would refuse new dots from a node that may not write.
	if latest.Flags&layout.FlagPulledOnly != 0 && latest.Sequence > kept.Sequence &&
		(!l.mayHaveLost(space, layout.KindRecord) || !l.mayHaveLost(space, layout.KindPointer)) {
		return nil
	}
	history := revtree.UnionChannels(latest.Channels.GetHistory(), kept.Channels.GetHistory())
	state, err := l.assembleReadableState(id, &kept, &latest, history)
	if err != nil || state == nil {
		return err
	}
	h := buildHeader(state, history)
	h.Sequence, h.Flags = latest.Sequence, h.Flags|layout.FlagRewritten
	if latest.Sequence <= kept.Sequence {
		h.Sequence = l.totals.Sequence + 1
	}
	h.AddLocalFlags(latest.Flags &^ (layout.FlagPulledOnly | layout.FlagReplicated))
	l.storeState(id, state, &kept, &h)
	return nil
}

// findLatestHeader returns the newer of the rejected record's header and the salvaged pointer. It is zero if both are lost.
func (l *wideSalvager) findLatestHeader(id string) (layout.Header, error) {
	value, err := l.GetValue(l.database.space.AppendKey(nil, layout.KindSalvagedPointer, id))
	if pointer, decodeError := layout.DecodePointer(value); decodeError == nil && pointer.Sequence >= l.rejected[id].Sequence {
		return pointer, err
	}
	return l.rejected[id], err
}

// assembleReadableState joins the readable parts with the earlier state that kept names. Its result is that of buildSalvagedState.
func (l *wideSalvager) assembleReadableState(id string, kept, latest *layout.Header, history []string) (state *revtree.State, err error) {
	err = l.database.read(func(r *reader) error {
		assembler, err := r.collectReadableParts(id)
		if err != nil {
			return err
		}
		if kept.IsHeld() {
			earlier, err := r.loadPrivateState(id, kept)
			if err != nil {
				return err
			}
			assembler.AddState(earlier)
		}
		state, err = r.buildSalvagedState(assembler, revtree.Salvage{
			DocumentID: id, Writer: revtree.WriterID(l.store.generateID()), ChannelHistory: history,
		}, latest)
		return err
	})
	return state, err
}

// storeState replaces kept with state, whose header is h.
func (l *wideSalvager) storeState(id string, state *revtree.State, kept, h *layout.Header) {
	space := l.database.space
	record := layout.BeginRecord(nil, id, h)
	if state.IsWide() {
		record = state.FlushParts(record, &partWriter{batch: l.batch, prefix: space.AppendWidePrefix(nil, id)})
	} else {
		record = revtree.AppendState(record, state)
	}
	layout.SealChecksum(record)
	l.replaceDocument(space, l.totals, id, kept, h, record)
	l.uncertainSequences[space] = max(l.uncertainSequences[space], h.Sequence)
}
