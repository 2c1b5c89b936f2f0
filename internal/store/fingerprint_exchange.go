package store

import (
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// A server requests the fingerprints that it lacks from the sender of a path that starts at an unknown id. If a gap
// remains, it asks each other server that sends the document. See journal/ids-outrank-counters.md.

// maxQueriedOrigins exceeds the number of servers that usually send one document.
const maxQueriedOrigins = 4

// selectFingerprintDemand returns revtree.Options.FingerprintDemand for the merge of transfer into c.
func (t *transaction) selectFingerprintDemand(c *change, transfer *revtree.Transfer, batch *MergeBatch) revtree.FingerprintDemand {
	switch isTablet := t.database.isTablet(); {
	case !batch.RequiresFingerprints:
		return revtree.DemandNever
	case isTablet && batch.FromUpstream && c.isPulledOnly():
		return revtree.DemandForConflicts
	case isTablet: // It pushes its leaves, and the sender then consults the fingerprints itself.
		return revtree.DemandForDisputes
	case c.previous.Flags&layout.FlagPathGap != 0 && batch.MayCloseGaps &&
		(transfer.Digest() == c.state.Digest() || !slices.Contains(t.loadGaps(c).queriedOrigins, batch.Origin)):
		return revtree.DemandAlways
	default:
		return revtree.DemandForGaps
	}
}

// noteFingerprints follows the merge of transfer into c.
func (t *transaction) noteFingerprints(c *change, transfer *revtree.Transfer, batch *MergeBatch, merged revtree.Result) {
	if t.database.isTablet() {
		return
	}
	c.hasNewPathGap = c.hasNewPathGap || merged.HasPathGap
	if !transfer.HasFingerprints() || c.state.LeafCount() == 0 {
		return
	}
	c.isRewritten = true // The fingerprints may be all that is new, and they commit only with a record.
	gaps := t.loadGaps(c)
	if c.computePathGapFlag() == 0 {
		gaps.queriedOrigins = nil
	} else if batch.MayCloseGaps && !slices.Contains(gaps.queriedOrigins, batch.Origin) {
		gaps.queriedOrigins = append(gaps.queriedOrigins[max(0, len(gaps.queriedOrigins)+1-maxQueriedOrigins):], batch.Origin)
	} else if merged.HasPathGap {
		gaps.queriedOrigins = nil
	}
}

// maySupplyFingerprints reports whether the document has a gap, and h is a server whose upload the write rules accept.
func (h *Handle) maySupplyFingerprints(id string, pointer *layout.Header) bool {
	return pointer.Flags&layout.FlagPathGap != 0 && h.access.Tier != TierDevice && h.checkWriteRules(id, pointer, nil) == nil
}

func (r *reader) readStoredFingerprints(id string, state *revtree.State) (revtree.StoredFingerprints, error) {
	record, recordError := r.readGapRecord(id, state)
	blocks, damagedGeneration, err := r.readFingerprintBlocks(id, func(uint64) bool { return true })
	record.RaiseFloor(damagedGeneration)
	return revtree.StoredFingerprints{Blocks: blocks, Gaps: record.Gaps, MinGeneration: record.minGeneration}, errors.Join(recordError, err)
}

// BuildFingerprintRequest returns haveSet with a request for the fingerprints of id that this node lacks, or for all if haveSet is empty.
// A tablet only asks which of its leaves are ancestors, also if haveSet is empty.
// refusedTransfer is empty, or the transfer that the caller has kept for revtree.RestoreOmittedState.
func (h *Handle) BuildFingerprintRequest(id string, haveSet, refusedTransfer []byte) (encoded []byte, _ error) {
	request := revtree.FingerprintRequest{State: new(revtree.State)}
	request.Refused, _ = revtree.DecodeTransfer(refusedTransfer)
	if !h.database.isTablet() {
		request.Stored = &revtree.StoredFingerprints{Blocks: revtree.FingerprintBlocks{}}
	}
	buildRequest := func(r *reader, pointer *layout.Header) error {
		// The request must not reveal the revisions of a document that the sender may not read.
		if (len(haveSet) > 0 || request.Stored == nil) && pointer.IsHeld() && h.read.MeetsHistory(pointer.Channels) {
			state, err := r.loadState(id, pointer)
			if err == nil && request.Stored != nil {
				*request.Stored, err = r.readStoredFingerprints(id, state)
			}
			if err == nil {
				request.State = state
			} else if state != nil || !errors.Is(err, ErrCorruption) {
				return err
			}
		}
		encoded = revtree.AppendFingerprintRequest(nil, haveSet, request)
		return nil
	}
	err := h.database.read(func(r *reader) error { return r.readLoadable(id, buildRequest) })
	return encoded, err
}

// buildRequestedTransfer is buildTransfer with the fingerprints of the same snapshot, if request asks for them.
func (s *transferSource) buildRequestedTransfer(r *reader, request *TransferRequest, pointer *layout.Header) (Transfer, error) {
	transfer, err := s.buildTransfer(r, request, pointer)
	if err != nil || transfer.Data == nil || !revtree.RequestsFingerprints(request.HaveSet) {
		return transfer, err
	}
	var state *revtree.State
	var stored revtree.StoredFingerprints
	if pointer.IsHeld() && s.handle.read.MeetsCurrentChannels(pointer.Channels) {
		if state, err = r.loadState(request.ID, pointer); err != nil {
			return Transfer{}, err
		}
		stored, err = r.readStoredFingerprints(request.ID, state)
	}
	transfer.IsOwned = true
	transfer.Data, transfer.Err = revtree.AppendFingerprintTransfer(nil, transfer.Data, request.HaveSet, state, stored, func(leaf *revtree.Leaf) bool {
		return r.isUnacknowledged(request.ID, pointer, leaf)
	})
	return transfer, err
}
