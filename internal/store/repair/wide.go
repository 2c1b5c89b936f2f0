package repair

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
	database Database
	damaged  DamagedIDs
	totals   *layout.Counters
	// rejected holds, by id, the newest readable record whose state is not readable.
	rejected map[string]rejectedRecord
	// fingerprintSequences receives, by id, the sequence up to which the fingerprints of a salvaged document stay valid.
	fingerprintSequences map[string]uint64
}

// A rejectedRecord is no longer stored. The payload of a wide one is its head, with the routing state.
type rejectedRecord struct {
	layout.Header
	payload []byte
}

// salvageDocuments follows rebuildIndexes, and needs the salvaged pointers.
func (l *wideSalvager) salvageDocuments() error {
	bounds := kv.NewPrefixRange(l.database.GetKeyspace().AppendPrefix(nil, layout.KindWide))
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
		parts := kv.NewPrefixRange(l.database.GetKeyspace().AppendWidePrefix(nil, id))
		if err := errors.Join(l.salvageDocument(id, parts), l.Flush(), l.destination.CheckOpen()); err != nil {
			return err
		}
		bounds.Lower = slices.MaxFunc([][]byte{bounds.Lower, parts.Upper}, bytes.Compare)
	}
}

func (l *wideSalvager) salvageDocument(id string, parts kv.Range) error {
	space := l.database.GetKeyspace()
	kept, err := l.getHeader(space, id)
	if err != nil || kept.Flags&layout.FlagWide != 0 {
		return err
	}
	latest, err := l.findLatestHeader(id)
	if err != nil {
		return err
	}
	l.Batch.DeleteRange(parts.Lower, parts.Upper)
	if kept.Exists() && latest.Sequence == kept.Sequence {
		return nil // The parts belong to a state that was dropped or replaced.
	}
	l.damaged.Add(id)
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
	h := layout.BuildHeader(state, history)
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
	value, err := l.GetValue(l.database.GetKeyspace().AppendKey(nil, layout.KindSalvagedPointer, id))
	if pointer, decodeError := layout.DecodePointer(value); decodeError == nil && pointer.Sequence >= l.rejected[id].Sequence {
		return pointer, err
	}
	return l.rejected[id].Header, err
}

// assembleReadableState joins the readable parts with the earlier state that kept names. Its result is that of BuildSalvagedState.
func (l *wideSalvager) assembleReadableState(id string, kept, latest *layout.Header, history []string) (state *revtree.State, err error) {
	err = l.database.Read(func(r Reader) error {
		assembler, err := CollectReadableParts(r, id)
		if err != nil {
			return err
		}
		if kept.IsHeld() {
			earlier, err := r.LoadState(id, kept)
			if err != nil {
				return err
			}
			assembler.AddState(earlier)
		}
		salvage := revtree.Salvage{DocumentID: id, Writer: revtree.WriterID(l.destination.GenerateID()), ChannelHistory: history}
		if rejected := l.rejected[id]; rejected.Sequence == latest.Sequence {
			salvage.ReadHead(rejected.payload)
		}
		var fingerprints []Fingerprint
		if state, fingerprints, err = BuildSalvagedState(r, assembler, salvage, latest); len(fingerprints) > 0 {
			l.fingerprintSequences[id] = latest.Sequence
		}
		return err
	})
	return state, err
}

// storeState replaces kept with state, whose header is h.
func (l *wideSalvager) storeState(id string, state *revtree.State, kept, h *layout.Header) {
	space := l.database.GetKeyspace()
	record := layout.BeginRecord(nil, id, h)
	if state.IsWide() {
		record = state.FlushParts(record, layout.NewPartWriter(l.Batch, space, id))
	} else {
		record = revtree.AppendState(record, state)
	}
	layout.SealChecksum(record)
	replaceDocument(l.database, l.totals, id, kept, h, record)
	l.uncertainSequences[space] = max(l.uncertainSequences[space], h.Sequence)
}
