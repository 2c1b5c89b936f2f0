package store

import (
	"errors"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/store/layout"
)

// DeltaRequest asks for the entry of one document.
type DeltaRequest struct {
	ID string
	// LocalityKey and Sequence are as in TransferRequest.
	LocalityKey, Sequence uint64
	// OmitAfter and PeerHoldsLeaves are as in delta.Options. The latter applies to the state at Sequence.
	OmitAfter       uint64
	PeerHoldsLeaves bool
	// HeldGeneration is as in delta.Options.
	HeldGeneration uint64
	// IsConflict tells that the receiver has edited the document.
	IsConflict bool
}

// DeltaOptions applies to all requests of one ReadDeltas.
type DeltaOptions struct {
	// Scope is as in ReadTransfers. The other fields are as in delta.Options.
	Scope                   []string
	Base, PeerDocumentCount uint64
	MaxEntryBytes           int
	AbbreviatesPaths        bool
	SendsStamps             bool
	// OmitsUnuploaded leaves a document with ListUnuploadedBlobs to ReadTransfers.
	OmitsUnuploaded bool
}

// ReadDeltas appends an entry to encoder for each request in order, from durable states, until
// visit returns false. visit may finish the block, must do so when it is full, and must not block.
//
// A document that is absent, outside the scope, wide without a usable window, damaged, possibly withheld or too large has no entry, and is
// left to ReadTransfers. For any other, t is as in ReadTransfers, but has no Data.
func (h *Handle) ReadDeltas(encoder *delta.Encoder, requests []DeltaRequest, options DeltaOptions, visit func(index int, t Transfer, isEncoded bool) (more bool)) error {
	source := h.newTransferSource(options.Scope)
	entryOptions := delta.Options{Base: options.Base, PeerDocumentCount: options.PeerDocumentCount, MaxEntryBytes: options.MaxEntryBytes, OmitsRouting: h.omitsRouting, SendsStamps: options.SendsStamps}
	keepsHistory := h.database.KeepsHistory()
	err := h.database.read(func(r *reader) error {
		for index := range requests {
			request := &requests[index]
			stored, sequence, err := source.findVisibleRecord(r, request)
			if err != nil {
				return err
			}
			if options.OmitsUnuploaded && h.database.ListUnuploadedBlobs(request.ID) != nil {
				sequence = 0
			}
			var transfer Transfer
			document := splitRecord(&stored).getDocument(request.ID, sequence)
			entryOptions.OmitAfter, entryOptions.PeerHoldsLeaves = request.OmitAfter, request.PeerHoldsLeaves && sequence == request.Sequence
			entryOptions.HeldGeneration = request.HeldGeneration
			// A history finds the base of a conflict on the paths.
			entryOptions.AbbreviatesPaths = options.AbbreviatesPaths && (!keepsHistory || !request.IsConflict && stored.Flags&layout.FlagConflicted == 0)
			isEncoded := sequence != 0 && encoder.AppendEntry(&document, &entryOptions)
			if isEncoded {
				transfer = source.describeRecord(&stored, sequence)
				transfer.IsDelta = encoder.WasHeld()
			}
			if !visit(index, transfer, isEncoded) {
				break
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return h.database.closed.Err()
}

// findVisibleRecord returns the durable record of a document that isVisibleRecord, or else the sequence 0.
func (s *transferSource) findVisibleRecord(r *reader, request *DeltaRequest) (stored layout.Record, sequence uint64, err error) {
	d := s.handle.database
	if len(d.refetches.find(request.ID).discarded) > 0 {
		return stored, 0, nil
	}
	isFound := false
	if sequence = request.Sequence; sequence != 0 && sequence <= d.DurableSequence() {
		if stored, isFound = d.engine.recent.findRecord(d.space, request.ID, sequence); !isFound {
			stored, isFound = r.findAdjacentRecord(request.ID, uint32(request.LocalityKey), sequence)
		}
	}
	if !isFound {
		pointer, err := r.readHeader(request.ID)
		if err == nil && pointer.Exists() {
			stored, err = r.readRecord(request.ID, &pointer)
		}
		if errors.Is(err, ErrCorruption) || err == nil && !pointer.Exists() {
			return layout.Record{}, 0, nil // ReadTransfers reports the damage.
		}
		if err == nil {
			err = d.waitForSequence(pointer.Sequence)
		}
		if err != nil {
			return layout.Record{}, 0, err
		}
		sequence = pointer.Sequence
	}
	if !s.isVisibleRecord(&stored) || s.handle.isWithheldAsUnrecovered(request.ID) {
		return layout.Record{}, 0, nil
	}
	return stored, sequence, nil
}
