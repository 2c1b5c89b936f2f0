package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// MaxTransferBodyBytes is the most body data in a transfer with several bodies. A transfer
// that needs more carries none, and the receiver stages them.
const MaxTransferBodyBytes = 4 << 20

func (r *TransferRequest) getMaxBodyBytes() int { return cmp.Or(r.MaxBodyBytes, MaxTransferBodyBytes) }

// CompareOffers returns what this node holds of each offered document. A zero Digest always returns
// the have set. A corrupt document counts as not held, so that the peer sends it whole.
func (h *Handle) CompareOffers(offers []Offer) ([]OfferComparison, error) {
	d := h.database
	comparisons := make([]OfferComparison, len(offers))
	var wideIndexes []int
	err := d.readHeaders(len(offers), func(index int) string { return offers[index].ID }, func(r *reader, index int, pointer *layout.Header) error {
		if pointer.Flags&layout.FlagWide != 0 && !h.matchesOffer(offers[index], pointer) {
			wideIndexes = append(wideIndexes, index)
			return nil
		}
		return h.compareOffer(r, offers[index], pointer, false, &comparisons[index])
	})
	for _, index := range wideIndexes {
		if err == nil {
			err = d.readLocked(offers[index].ID, func(r *reader, pointer *layout.Header) error {
				return h.compareOffer(r, offers[index], pointer, false, &comparisons[index])
			})
		}
	}
	if err != nil {
		return nil, err
	}
	return comparisons, nil
}

// ReadLeafHaveSet returns the have set that CompareOffers would, but never a sketch.
func (h *Handle) ReadLeafHaveSet(id string) ([]byte, error) {
	var comparison OfferComparison
	err := h.database.readLocked(id, func(r *reader, pointer *layout.Header) error {
		return h.compareOffer(r, Offer{ID: id}, pointer, true, &comparison)
	})
	return comparison.HaveSet, err
}

// matchesOffer reports whether the pointer alone proves that offer brings nothing.
// The record of a document that is marked for refetch may be corrupt, and a hidden one may have returned.
func (h *Handle) matchesOffer(offer Offer, pointer *layout.Header) bool {
	return offer.Digest == h.convertDigest(pointer.Digest, pointer.RoutingDigest) && !pointer.IsHidden() && !h.database.refetches.contains(offer.ID)
}

func (h *Handle) compareOffer(r *reader, offer Offer, pointer *layout.Header, listsLeaves bool, comparison *OfferComparison) error {
	if !pointer.IsHeld() || !h.readsHidden && IsPendingRecordID(offer.ID) || !h.read.MeetsHistory(pointer.Channels) && !h.write.MeetsHistory(pointer.Channels) {
		return nil
	}
	if h.matchesOffer(offer, pointer) {
		*comparison = OfferComparison{Equal: true, Held: true, HasGap: pointer.Flags&layout.FlagPathGap != 0}
		return nil
	}
	if !h.read.MeetsHistory(pointer.Channels) {
		return nil // a have set would reveal the revisions
	}
	// A sketch has no version vector. An upstream needs that to echo a removal after a lost grant, and a former
	// holder to see that its state is stale.
	needsVersionVector := listsLeaves || h.database.refetches.contains(offer.ID) || !h.read.MeetsCurrentChannels(pointer.Channels)
	haveSet, err := r.loadHaveSet(offer.ID, pointer, needsVersionVector)
	switch {
	case errors.Is(err, ErrCorruption):
		_ = h.database.reportCorruptDocument(offer.ID, err) // logged; the peer's copy repairs it
	case err != nil:
		return err
	case offer.Digest == h.convertDigest(pointer.Digest, pointer.RoutingDigest) && !pointer.IsHidden() && h.database.refetches.lost.getReportCount(offer.ID) == 0:
		// An equal offer cancels the document's download, which must not happen to that of a lost attachment.
		*comparison = OfferComparison{Equal: true, Held: true}
	default:
		*comparison = OfferComparison{Held: true, HaveSet: haveSet}
		if forwarded := h.database.findForwardedEdits(offer.ID, pointer); len(forwarded) > 0 {
			comparison.ForwardedHaveSet = revtree.ExtendLeafHaveSet(haveSet, forwarded)
		}
	}
	return nil
}

func (r *reader) loadHaveSet(id string, pointer *layout.Header, needsVersionVector bool) ([]byte, error) {
	if pointer.Flags&layout.FlagWide != 0 {
		state, err := r.loadState(id, pointer)
		if err != nil {
			return nil, err
		}
		if needsVersionVector {
			return revtree.AppendLeafHaveSet(nil, state), nil
		}
		return revtree.AppendHaveSet(nil, state), nil
	}
	// The Merge that follows needs the same record.
	r.fillsCache = true
	stored, err := r.readRecord(id, pointer)
	if err != nil {
		return nil, err
	}
	haveSet, err := revtree.AppendEncodedHaveSet(make([]byte, 0, 64), getEncodedState(stored.Payload))
	if err != nil {
		return nil, errors.Join(ErrCorruption, err)
	}
	return haveSet, nil
}

// ReadTransfers answers requests in order from durable states, until visit returns false.
// A nil scope is everything readable. visit runs with an iterator open, and must not block.
// Requests that are sorted by LocalityKey, then by Sequence, are the fastest to read.
func (h *Handle) ReadTransfers(requests []TransferRequest, scope []string, visit func(index int, t Transfer) (more bool)) error {
	d := h.database
	source := h.newTransferSource(scope)
	err := d.read(func(r *reader) error {
		for index := range requests {
			transfer, err := source.readTransfer(r, &requests[index])
			if err != nil {
				return err
			}
			if transfer.Data != nil && h.isWithheldAsUnrecovered(requests[index].ID) {
				transfer = Transfer{Err: errUnrecovered}
			}
			if !visit(index, transfer) {
				break
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return d.closed.Err()
}

type transferSource struct {
	handle *Handle
	// scope is already limited to the read grants.
	scope, subscription layout.ChannelSet
	buffer              []byte
}

func (h *Handle) newTransferSource(scope []string) transferSource {
	h.database.engine.store.metrics.transferReadCount.Add(1)
	return transferSource{
		handle: h, scope: h.restrictScope(scope), subscription: *h.database.subscription.Load(),
	}
}

// isVisibleRecord reports whether stored is a visible state inside the scope.
func (s *transferSource) isVisibleRecord(stored *layout.Record) bool {
	return stored.Flags&(layout.FlagEvicted|layout.FlagHidden) == 0 && s.scope.MeetsCurrentChannels(stored.Channels)
}

// describeRecord returns the Transfer of a record that isVisibleRecord, without its Data.
func (s *transferSource) describeRecord(stored *layout.Record, sequence uint64) Transfer {
	return Transfer{Sequence: sequence, Retained: s.subscription.MeetsCurrentChannels(stored.Channels)}
}

func (s *transferSource) readTransfer(r *reader, request *TransferRequest) (transfer Transfer, err error) {
	d := s.handle.database
	mayHoldDiscardedEdit := len(request.HaveSet) > 0 && len(d.refetches.find(request.ID).discarded) > 0
	if request.Sequence != 0 && request.Sequence <= d.DurableSequence() && !mayHoldDiscardedEdit && !revtree.RequestsFingerprints(request.HaveSet) {
		stored, found := r.findAdjacentRecord(request.ID, uint32(request.LocalityKey), request.Sequence)
		if found && stored.Flags&layout.FlagWide == 0 && s.isVisibleRecord(&stored) {
			transfer = s.describeRecord(&stored, request.Sequence)
			s.encodeRecord(&stored, request, &transfer)
			return transfer, nil
		}
	}

	var channels layout.ChannelList
	err = r.readLoadable(request.ID, func(r *reader, pointer *layout.Header) (err error) {
		channels = pointer.Channels
		transfer, err = s.buildRequestedTransfer(r, request, pointer)
		return err
	})
	if errors.Is(err, ErrCorruption) {
		err = d.reportCorruptDocument(request.ID, err)
		if s.handle.read.MeetsHistory(channels) {
			return Transfer{Err: err}, nil
		}
		return Transfer{}, nil
	}
	return transfer, err
}

// encodeRecord sets the Data of transfer, or its Err for a malformed have set.
func (s *transferSource) encodeRecord(stored *layout.Record, request *TransferRequest, transfer *Transfer) {
	data, err := revtree.AppendEncodedTransfer(s.buffer[:0], getEncodedState(stored.Payload), request.HaveSet, revtree.TransferOptions{MaxBodyBytes: request.getMaxBodyBytes(), OmitsRouting: s.handle.omitsRouting})
	transfer.Err = err
	if err == nil {
		transfer.Data, s.buffer = data, data
	}
}

// buildTransfer returns a malformed have set in Transfer.Err, and a failed read as its error.
func (s *transferSource) buildTransfer(r *reader, request *TransferRequest, pointer *layout.Header) (Transfer, error) {
	if s.needsVersionVector(request, pointer) && revtree.IsSketch(request.HaveSet) {
		return Transfer{Data: revtree.AppendSketchRefusal(nil), IsOwned: true}, nil
	}
	if !pointer.Exists() {
		claimed, _ := revtree.DecodeHaveSetVersionVector(request.HaveSet) // A malformed have set names no push.
		if s.handle.mayHaveForwardedDisplacedState(request.ID, claimed) {
			return Transfer{Removal: &Removal{IsDisplaced: true}}, nil
		}
	}
	if !pointer.Exists() || s.handle.isRemoved(pointer) && IsPendingRecordID(request.ID) {
		return Transfer{}, nil
	}
	transfer := Transfer{Sequence: pointer.Sequence, Retained: pointer.IsVisible() && s.subscription.MeetsCurrentChannels(pointer.Channels)}
	var err error
	if transfer.Discarded, transfer.KeptVersionVector, err = s.findDiscardedVersionVector(r, request, pointer); err != nil {
		return Transfer{}, err
	}
	if s.handle.isRemoved(pointer) || !s.scope.MeetsCurrentChannels(pointer.Channels) {
		transfer.Removal, err = s.buildRemoval(r, request, pointer)
		if transfer.Removal == nil {
			return Transfer{}, err
		}
		transfer.Sequence = r.database.refetches.repeated.findFirstSequence(request.ID, pointer)
		return transfer, nil
	}
	if pointer.Flags&layout.FlagWide == 0 {
		stored, err := r.readRecord(request.ID, pointer)
		if err == nil {
			s.encodeRecord(&stored, request, &transfer)
		}
		return transfer, err
	}
	state, err := r.loadState(request.ID, pointer)
	if err != nil {
		return Transfer{}, err
	}
	data, encodeError := revtree.AppendTransfer(nil, state, request.HaveSet, revtree.TransferOptions{
		MaxBodyBytes: request.getMaxBodyBytes(), OmitsRouting: s.handle.omitsRouting, AbbreviatesTombstones: request.AbbreviatesTombstones,
		LoadBody: func(leaf *revtree.Leaf) (body []byte, _ error) {
			body, err = r.loadBody(request.ID, leaf)
			return body, err
		},
	})
	transfer.Err = encodeError
	if encodeError == nil {
		transfer.Data, transfer.IsOwned = data, true
	}
	return transfer, err
}

// needsVersionVector reports whether the answer to request depends on the requester's version vector, as in
// buildRemoval and findDiscardedVersionVector. It does not tell an absent document from one that the requester may not know.
func (s *transferSource) needsVersionVector(request *TransferRequest, pointer *layout.Header) bool {
	isKnown := s.handle.access.ReadAll || pointer.Exists() && s.handle.read.MeetsHistory(pointer.Channels)
	return !isKnown || len(s.handle.database.refetches.find(request.ID).discarded) > 0
}

// buildRemoval returns nil if the requester may not learn that the document exists.
func (s *transferSource) buildRemoval(r *reader, request *TransferRequest, pointer *layout.Header) (*Removal, error) {
	isKnown := s.handle.read.MeetsHistory(pointer.Channels)
	// A malformed have set has no version vector, and so proves nothing.
	claimed, _ := revtree.DecodeHaveSetVersionVector(request.HaveSet)
	if !isKnown && len(claimed) == 0 {
		return nil, nil
	}
	removal := &Removal{RequestsFingerprints: isKnown && s.handle.maySupplyFingerprints(request.ID, pointer)}
	var err error
	if pointer.IsEvicted() {
		removal.VersionVector, removal.HubEpochID, err = r.loadEvictionMarker(request.ID, pointer)
	} else {
		removal.VersionVector, err = r.loadVersionVector(request.ID, pointer)
	}
	if err != nil {
		return nil, err
	}
	r.database.relayConfirmation(request.ID, pointer, removal)
	versionVector := removal.VersionVector
	isCovered := versionVector.Dominates(claimed)
	removal.IsDisplaced = !isCovered && (s.handle.mayHoldDisplacedState(request.ID) || s.handle.mayHaveForwardedDisplacedState(request.ID, claimed))
	if !isKnown {
		if removal.IsDisplaced {
			return &Removal{IsDisplaced: true}, nil
		} else if !isCovered {
			return nil, nil
		}
		// Echoing the requester's own version vector reveals nothing, and lets a device that lost a grant drop its copy.
		removal.VersionVector = claimed
		if !versionVector.Proves(request.ID, claimed) {
			// An inflated counter proves no edit, but the revision tree can. Otherwise the requester's guard
			// reissues the leaves that only such a counter covers, and it uploads them first.
			if isMerged, err := r.hasMergedLeaves(request, pointer); err != nil {
				return nil, err
			} else if !isMerged {
				removal.VersionVector = versionVector.InvalidateUnproven(request.ID, claimed)
			}
		}
	}
	if len(claimed) > 0 && pointer.IsHeld() && !removal.RequestsFingerprints && isCovered {
		isMerged, err := r.hasMergedLeaves(request, pointer)
		if err != nil {
			return nil, err
		}
		removal.RequestsFingerprints = !isMerged
	}
	for channel := range pointer.Channels.All() {
		if s.scope.Contains(channel) {
			removal.Channels = append(removal.Channels, string(channel))
		}
	}
	return removal, nil
}

// hasMergedLeaves reports whether request.HaveSet lists leaves, and each is a leaf of the stored state, on a path or in its fingerprints.
func (r *reader) hasMergedLeaves(request *TransferRequest, pointer *layout.Header) (bool, error) {
	leaves, _ := revtree.DecodeHaveSetLeaves(request.HaveSet) // A malformed have set has none.
	if len(leaves) == 0 || pointer.IsEvicted() {
		return false, nil
	}
	state, err := r.loadState(request.ID, pointer)
	if err != nil {
		return false, err
	}
	for _, leaf := range slices.DeleteFunc(leaves, state.Contains) {
		if wasPruned, err := r.hasFingerprint(request.ID, leaf); err != nil || !wasPruned {
			return false, err
		}
	}
	return true, nil
}

// loadVersionVector returns a copy of the version vector of a state, or the evicted version of an eviction marker.
func (r *reader) loadVersionVector(id string, pointer *layout.Header) (revtree.VersionVector, error) {
	if pointer.IsEvicted() {
		return r.loadEvictedVersion(id, pointer)
	}
	state, err := r.loadState(id, pointer)
	if err != nil {
		return nil, err
	}
	return append(revtree.VersionVector(nil), state.VersionVector()...), nil
}
