package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"sync"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
	"github.com/portmere/coppice/internal/store/layout"
)

// The payload of a narrow state is its encoding, or else stampedMarker, the length of its encoding as
// 32 bits, its encoding, its fork as a field, and its stamps. The marker is an overlong varint, with
// which no state starts.
const (
	stampedMarker      = "\x80\x00"
	stampedHeaderBytes = len(stampedMarker) + 4
)

// A narrowPayload aliases a payload.
type narrowPayload struct {
	state, stamps []byte
	// fork, on a node with a link, gives the state that the first unacknowledged edit replaced, to which
	// a delta from an upstream still applies. It is the sequence of the last such edit, or 0 for the
	// record's own, and a reverse delta.
	fork []byte
	// windowDigest and minBase are set by splitRecord for a wide state; see delta.Document.
	windowDigest revtree.Digest
	minBase      uint64
}

var stampers = sync.Pool{New: func() any { return new(delta.Stamper) }}

func splitPayload(payload []byte) narrowPayload {
	if len(payload) < stampedHeaderBytes || !bytes.HasPrefix(payload, []byte(stampedMarker)) {
		return narrowPayload{state: payload}
	}
	d := binread.Decoder{Data: payload[len(stampedMarker):]}
	state, fork := d.ReadBytes(uint64(d.ReadUint32())), d.ReadField()
	return narrowPayload{state: state, fork: fork, stamps: d.Data}
}

func getEncodedState(payload []byte) []byte { return splitPayload(payload).state }

func (p narrowPayload) getDocument(id string, sequence uint64) delta.Document {
	return delta.Document{ID: id, Sequence: sequence, State: p.state, Stamps: p.stamps, WindowDigest: p.windowDigest, MinBase: p.minBase}
}

// decodeFork returns a nil state if the record with recordSequence has no fork.
func (p narrowPayload) decodeFork(recordSequence uint64) (state []byte, editSequence uint64) {
	if len(p.fork) == 0 {
		return nil, 0
	}
	d := binread.Decoder{Data: p.fork}
	editSequence = cmp.Or(d.ReadUvarint(), recordSequence)
	return delta.ApplyReverse(p.state, d.Data), editSequence
}

// SetUploadedSequence tells that the database has an upstream, which has acknowledged its edits up
// to sequence. Later edits keep what they replace. A wrong value costs only bytes of a sync.
func (d *Database) SetUploadedSequence(sequence uint64) { d.firstUnacknowledged.Store(sequence + 1) }

// selectFork returns the fork of the next record, or a nil state. A deletion keeps nothing.
func (t *transaction) selectFork(c *change, previous narrowPayload) (state []byte, editSequence uint64) {
	firstUnacknowledged := t.database.firstUnacknowledged.Load()
	if firstUnacknowledged == 0 || c.next.Flags&layout.FlagDeleted != 0 {
		return nil, 0
	}
	state, editSequence = previous.decodeFork(c.previous.Sequence)
	if editSequence < firstUnacknowledged {
		state = nil
	}
	switch {
	case !c.hasOwnEdit:
		return state, editSequence
	case state == nil:
		return previous.state, 0
	default:
		return state, 0
	}
}

func (t *transaction) appendNarrowPayload(dst []byte, c *change) []byte {
	return t.appendStampedState(dst, c, splitPayload(c.previousPayload), func(dst []byte) []byte { return revtree.AppendState(dst, c.state) })
}

// appendStampedState stores no stamps, or only inherited ones, for a document that some of its readers have not held before,
// so that for a position in the feed everything counts as changed by this commit.
func (t *transaction) appendStampedState(dst []byte, c *change, previous narrowPayload, appendState func(dst []byte) []byte) []byte {
	isNew := previous.state == nil || c.isReplaced || c.next.LocalityKey != c.previous.LocalityKey
	if isNew && c.inheritedStamps == nil || !isNew && !c.isModified && previous.stamps == nil {
		return appendState(dst)
	}
	start := len(dst) + stampedHeaderBytes
	dst = appendState(append(append(dst, stampedMarker...), 0, 0, 0, 0))
	state := dst[start:]
	binary.LittleEndian.PutUint32(dst[start-4:], uint32(len(state)))
	if isNew {
		return t.alterStamps(layout.AppendField(dst, ""), func(dst []byte) []byte { return append(dst, c.inheritedStamps...) })
	}
	if !c.isModified {
		return append(layout.AppendField(dst, ""), previous.stamps...) // A rewrite changes no leaf, and drops the fork.
	}
	stamper := stampers.Get().(*delta.Stamper)
	defer stampers.Put(stamper)
	stamper.FindsDerivedIDs = !t.database.isTablet() // A tablet sends few of the leaves that it stores.
	var fork []byte
	if forkState, editSequence := t.selectFork(c, previous); forkState != nil {
		fork = stamper.AppendReverse(binary.AppendUvarint(nil, editSequence), state, forkState)
	}
	document := previous.getDocument(c.id, c.previous.Sequence)
	return t.alterStamps(layout.AppendField(dst, fork), func(dst []byte) []byte { return stamper.AppendStamps(dst, &document, state) })
}

// alterStamps applies Options.AlterStamps to the output of appendStamps.
func (t *transaction) alterStamps(dst []byte, appendStamps func(dst []byte) []byte) []byte {
	stampsStart := len(dst)
	dst = appendStamps(dst)
	if alter := t.database.engine.store.options.AlterStamps; alter != nil {
		alter(dst[stampsStart:])
	}
	return dst
}

// dropForks is the step of Compact that erases the content of replaced revisions.
func (d *Database) dropForks(ctx context.Context) error {
	if d.firstUnacknowledged.Load() == 0 {
		return nil
	}
	return d.scanPaged(kv.NewPrefixRange(d.space.AppendPrefix(nil, layout.KindRecord)), func(_, value []byte) error {
		stored, _ := layout.DecodeRecord(value) // A damaged record is reported when it is read.
		if stored.Flags&layout.FlagEvicted != 0 || len(splitRecord(&stored).fork) == 0 {
			return ctx.Err()
		}
		id := string(stored.ID)
		return d.update([]string{id}, new(durabilityPoint), func(t *transaction) error {
			c := t.byID[id]
			err := t.load(c)
			c.isRewritten = len(splitPayload(c.previousPayload).fork)+len(t.readWindow(c).fork) > 0
			return err
		})
	})
}
