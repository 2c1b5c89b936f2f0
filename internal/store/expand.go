package store

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/layout"
)

// ExpandDeltas returns an Incoming for each entry of one block. Its Transfer is nil if the entry
// failed, and then its ID is empty unless the entry has one. The document must then be requested.
//
// An entry refers only to a state that the Access of h may read, so its success reveals nothing.
// A transfer that is safe only for the current state fails a later Merge with revtree.ErrStaleHaveSet.
func (h *Handle) ExpandDeltas(entries []delta.Entry) ([]Incoming, error) {
	documents := make([]Incoming, len(entries))
	expander := delta.Expander{OmitsRouting: h.omitsRouting}
	if !h.trustsLeaves() {
		budget, _ := h.database.deltaBudgets.LoadOrStore(h.access.Name, delta.NewBudget())
		expander.Budget = budget.(*delta.Budget)
	}
	err := h.database.read(func(r *reader) error {
		// The Merge that follows needs the same records.
		r.fillsCache = true
		x := blockExpansion{referenceResolver: referenceResolver{handle: h, reader: r}, expander: &expander}
		targets, err := x.listTargets(entries, documents)
		for index := 0; index < len(targets) && err == nil; index++ {
			err = x.expandTarget(targets[index])
		}
		for index := 0; index < len(targets) && err == nil; index++ {
			if target := targets[index]; target.entry.ID == "" && target.result.Transfer == nil {
				err = x.expandOtherMatches(*target)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return documents, nil
}

// A blockExpansion is the state of one call of ExpandDeltas.
type blockExpansion struct {
	referenceResolver
	expander *delta.Expander
}

// A deltaTarget is a document to which an entry may apply.
type deltaTarget struct {
	entry  *delta.Entry
	result *Incoming
	id     string
	// pointer is zero unless entry.NeedsLocal.
	pointer      layout.Header
	isUnreadable bool
}

// listTargets returns the first target of each entry that has one, in descending order of their records.
// In the sender's order each read would open another table. In ascending order Pebble would precede each seek with steps, which load other blocks.
func (x *blockExpansion) listTargets(entries []delta.Entry, results []Incoming) ([]*deltaTarget, error) {
	storage, targets := make([]deltaTarget, len(entries)), make([]*deltaTarget, 0, len(entries))
	for index := range entries {
		target := &storage[index]
		*target = deltaTarget{entry: &entries[index], result: &results[index], id: entries[index].ID}
		if target.result.ID = target.id; target.id == "" {
			if err := x.visitMatches(target.entry.Reference, func(id string) (bool, error) { target.id = id; return true, nil }); err != nil {
				return nil, err
			}
		}
		if target.id != "" {
			targets = append(targets, target)
		}
	}
	slices.SortFunc(targets, func(a, b *deltaTarget) int { return strings.Compare(a.id, b.id) })
	for _, target := range targets {
		if err := x.readPointer(target); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(targets, func(a, b *deltaTarget) int {
		return cmp.Or(cmp.Compare(b.pointer.LocalityKey, a.pointer.LocalityKey), cmp.Compare(b.pointer.Sequence, a.pointer.Sequence))
	})
	return targets, nil
}

func (x *blockExpansion) readPointer(target *deltaTarget) (err error) {
	if target.entry.NeedsLocal() {
		target.pointer, err = x.reader.readCachedHeader(target.id)
	}
	if target.isUnreadable = errors.Is(err, ErrCorruption); target.isUnreadable {
		return nil // The request that follows reports and repairs it.
	}
	return err
}

// expandOtherMatches tries the other ids that match the reference of target, which has failed.
func (x *blockExpansion) expandOtherMatches(target deltaTarget) error {
	failedID := target.id
	return x.visitMatches(target.entry.Reference, func(id string) (isExpanded bool, err error) {
		if target.id = id; id == failedID {
			return false, nil
		}
		if err = x.readPointer(&target); err == nil {
			err = x.expandTarget(&target)
		}
		return target.result.Transfer != nil, err
	})
}

// expandTarget sets target.result if target.entry applies to the document.
func (x *blockExpansion) expandTarget(target *deltaTarget) (err error) {
	h, r, pointer := x.handle, x.reader, &target.pointer
	if target.isUnreadable || r.loadedBytes >= delta.MaxExpandedBytes {
		return nil
	}
	var stored layout.Record
	if pointer.IsHeld() && (pointer.Flags&layout.FlagWide != 0) == target.entry.IsWindow() && h.read.MeetsCurrentChannels(pointer.Channels) {
		stored, err = r.readRecord(target.id, pointer)
	}
	if errors.Is(err, ErrCorruption) {
		return nil // The request that follows reports and repairs it.
	} else if err != nil {
		return err
	}
	payload := splitRecord(&stored)
	local := delta.Local{Digest: pointer.Digest, State: payload.state}
	if h.isTrusted() { // Others may not have been able to read the fork.
		local.Fork, _ = payload.decodeFork(pointer.Sequence)
	}
	var data []byte
	if target.entry.IsWindow() {
		data = x.expander.ExpandWindow(target.entry, target.id, local, func(visit func(*revtree.State)) { h.database.viewWideState(target.id, pointer.Digest, visit) })
	} else {
		data = x.expander.Expand(target.entry, target.id, local)
	}
	if data == nil {
		return nil
	}
	r.loadedBytes += len(data)
	if transfer, err := revtree.DecodeTransfer(data); err == nil {
		*target.result = Incoming{ID: target.id, Transfer: data, Digest: transfer.Digest(), decoded: transfer}
		if h.trustsLeaves() {
			target.result.inheritedStamps = bytes.Clone(target.entry.GetInheritedStamps())
		}
		if !target.entry.IsWindow() && pointer.Payload == nil && h.database.engine.documents == nil {
			target.result.source.sequence, target.result.source.payload = pointer.Sequence, bytes.Clone(stored.Payload)
		}
	}
	return nil
}

// reuseSource lets target load the record that incoming was expanded from, if that is still current.
// Only a rewrite changes a record without a new sequence.
func (c *change) reuseSource(incoming *Incoming) {
	if source := &incoming.source; source.payload != nil && source.sequence == c.previous.Sequence && c.previous.Flags&layout.FlagRewritten == 0 {
		c.previous.Payload = source.payload
	}
}

// takeTransfer decodes Transfer, unless ExpandDeltas has. Each call returns another value, because a merge modifies it.
func (incoming *Incoming) takeTransfer() (*revtree.Transfer, error) {
	if transfer := incoming.decoded; transfer != nil {
		incoming.decoded = nil
		return transfer, nil
	}
	return revtree.DecodeTransfer(incoming.Transfer)
}
