package store

import (
	"bytes"
	"encoding/binary"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// The payload of a wide state is its head and, if it has a delta.Window, the window's MinBase and
// the window in the form of a narrow payload. Only deltas read it; see journal/wide-deltas.md.

// splitRecord returns the narrow state or the window of stored. The state is nil if stored has neither.
func splitRecord(stored *layout.Record) narrowPayload {
	if stored.Flags&layout.FlagWide == 0 {
		return splitPayload(stored.Payload)
	}
	d := binread.Decoder{Data: revtree.SplitHead(stored.Payload)}
	minBase := d.ReadUvarint()
	if d.HasFailed {
		return narrowPayload{}
	}
	window := splitPayload(d.Data)
	window.windowDigest, window.minBase = stored.Digest, minBase
	return window
}

// readWindow returns the stored window of c. An unreadable one counts as absent, which costs only a request.
func (t *transaction) readWindow(c *change) narrowPayload {
	if c.previous.Flags&layout.FlagWide == 0 || c.isReplaced {
		return narrowPayload{}
	}
	stored, err := t.reader.readRecord(c.id, &c.previous)
	if err != nil {
		return narrowPayload{}
	}
	stored.Payload = bytes.Clone(stored.Payload)
	return splitRecord(&stored)
}

// appendWidePayload writes the changed parts of c.state, and appends its head and window.
func (t *transaction) appendWidePayload(dst []byte, c *change) []byte {
	var previous narrowPayload
	readPrevious := func() delta.Document {
		previous = t.readWindow(c)
		return previous.getDocument(c.id, c.previous.Sequence)
	}
	loadBody := func(revision revtree.RevisionID) []byte {
		body, _ := t.reader.readWideBody(c.id, revision) // A read or transfer of the body reports the error.
		return bytes.Clone(body)
	}
	stamper := stampers.Get().(*delta.Stamper)
	window := stamper.BuildWindow(c.state, readPrevious, loadBody)
	stampers.Put(stamper)
	if dst = c.state.FlushParts(dst, layout.NewPartWriter(t.batch, t.database.space, c.id)); window.State == nil {
		return dst
	}
	if !window.IsContinued {
		previous = narrowPayload{}
	}
	return t.appendStampedState(binary.AppendUvarint(dst, window.MinBase), c, previous, func(dst []byte) []byte { return append(dst, window.State...) })
}

// viewWideState visits the whole state of the document id, unless its digest is no longer expected.
// It leaves an error to the request that follows a failed entry.
func (d *Database) viewWideState(id string, expected revtree.Digest, visit func(*revtree.State)) {
	_ = d.readLocked(id, func(r *reader, pointer *layout.Header) error {
		if pointer.Flags&layout.FlagWide == 0 || pointer.Digest != expected {
			return nil
		}
		state, err := r.loadState(id, pointer)
		if err == nil {
			visit(state)
		}
		return err
	})
}
