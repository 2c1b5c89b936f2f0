package delta

import (
	"slices"

	"github.com/portmere/coppice/internal/revtree"
)

// Local is what the receiver holds of a document.
type Local struct {
	// Digest is 0 if it holds nothing.
	Digest revtree.Digest
	// State is the output of revtree.AppendState, or nil if the state is wide, damaged or not readable by the sender.
	State []byte
	// Fork, if not nil, is the state that the receiver held before edits that the sender may lack.
	Fork []byte
}

// An Expander turns entries into transfers. It holds scratch space, and the zero value is ready.
type Expander struct {
	// OmitsRouting tells that the sender runs release 0.4.0.
	OmitsRouting bool
	// Budget, if set, bounds the searches that fail.
	Budget *Budget

	local, result                           revtree.EncodedState
	localVersionVector, versionVector, dots revtree.VersionVector
	// encodedDots, paths and bodies hold the buffers of result.Leaves.
	encodedDots, paths, bodies [][]byte
	checker                    checker
}

// Expand returns a new transfer with the sender's exact state of the document id, or nil if local
// lacks something that entry refers to, or if its paths are too short to reach a local leaf or path.
// The transfer is as untrusted as the entry.
func (x *Expander) Expand(entry *Entry, id string, local Local) []byte {
	if (local.Fork == nil || !x.buildResult(entry, id, local.Fork)) && !x.buildResult(entry, id, local.State) {
		return nil
	}
	size := len(x.result.VersionVector) + len(x.result.Fields)
	for index := range entry.leaves {
		const leafOverheadBytes = 48
		leaf := &x.result.Leaves[index]
		size += leafOverheadBytes + len(leaf.Dots) + len(leaf.Fields) + len(leaf.Ancestors) + len(leaf.Body)
	}
	if entry.hasAllPaths() {
		return x.result.AppendTransfer(make([]byte, 0, size))
	}
	if !x.parseLocal(local.State) && local.Digest != 0 || x.mayOmitLocalAncestor(entry) || x.hasDetachedPath(entry) {
		return nil
	}
	return x.result.AppendConditionalTransfer(make([]byte, 0, size), local.Digest)
}

// NeedsLocal reports whether Expand depends on what the receiver holds.
func (e *Entry) NeedsLocal() bool { return !e.isStandalone() || !e.hasAllPaths() }

// buildResult reports whether entry applies to encodedState, which may be nil.
func (x *Expander) buildResult(entry *Entry, id string, encodedState []byte) bool {
	if !x.parseLocal(encodedState) && !entry.isStandalone() || !x.buildHeader(entry, id) || !x.findHeldLeaves(entry) {
		return false
	}
	hasSentLeaf := false
	for index := range entry.leaves {
		if entry.leaves[index].flags&leafIsSent == 0 {
			continue
		}
		if !x.buildLeaf(entry, id, index) {
			return false
		}
		hasSentLeaf = true
	}
	return hasSentLeaf || x.checker.stateCheck == entry.check
}

func (x *Expander) parseLocal(encodedState []byte) bool {
	if encodedState != nil {
		state, stateError := revtree.ParseWindow(x.local.Leaves, encodedState)
		versionVector, versionVectorError := revtree.DecodeDots(x.localVersionVector, state.VersionVector)
		if stateError == nil && versionVectorError == nil {
			if x.OmitsRouting {
				state.OmitRouting()
			}
			x.local, x.localVersionVector = state, versionVector
			return true
		}
	}
	x.local, x.localVersionVector = revtree.EncodedState{Leaves: x.local.Leaves[:0]}, x.localVersionVector[:0]
	return false
}

func appendExpandedDots(dst []revtree.Dot, id string, dots []abridgedDot) []revtree.Dot {
	for _, dot := range dots {
		dst = append(dst, revtree.ExpandCounter(id, dot.writer, dot.code))
	}
	return dst
}

// buildHeader sets the version vector and the fields of the result. It returns false for an invalid version vector.
func (x *Expander) buildHeader(entry *Entry, id string) bool {
	x.dots, x.versionVector = appendExpandedDots(x.dots[:0], id, entry.dots), x.versionVector[:0]
	inherited := x.localVersionVector
	if entry.flags&entryHasWholeVersionVector != 0 {
		inherited = nil
	}
	for index, dot := range x.dots {
		if index > 0 && x.dots[index-1].Writer >= dot.Writer {
			return false
		}
		for ; len(inherited) > 0 && inherited[0].Writer <= dot.Writer; inherited = inherited[1:] {
			if inherited[0].Writer < dot.Writer {
				x.versionVector = append(x.versionVector, inherited[0])
			}
		}
		x.versionVector = append(x.versionVector, dot)
	}
	x.versionVector = append(x.versionVector, inherited...)
	x.result.VersionVector, x.result.Fields = revtree.AppendVersionVector(x.result.VersionVector[:0], x.versionVector), x.local.Fields
	if entry.flags&entryHasFields != 0 {
		x.result.Fields = entry.fields
	}
	leafCount := len(entry.leaves)
	x.result.Leaves, x.encodedDots, x.bodies = resize(x.result.Leaves, leafCount), resize(x.encodedDots, leafCount), resize(x.bodies, leafCount)
	x.paths = resize(x.paths, leafCount)
	x.checker.start(id, &x.result)
	return true
}

// findHeldLeaves copies the headers of the leaves that are not sent from the local state.
func (x *Expander) findHeldLeaves(entry *Entry) bool {
	for index := range entry.leaves {
		l, leaf := &entry.leaves[index], &x.result.Leaves[index]
		*leaf = l.encoded
		if l.flags&leafIsSent != 0 {
			continue
		}
		localIndex := slices.IndexFunc(x.local.Leaves, func(local revtree.EncodedLeaf) bool {
			return local.ID.Generation() == l.generation && uint16(local.ID.Fingerprint()) == l.fingerprint
		})
		if localIndex < 0 {
			return false
		}
		held := &x.local.Leaves[localIndex]
		*leaf = revtree.EncodedLeaf{ID: held.ID, Flags: held.Flags, Dots: held.Dots, Fields: held.Fields}
		x.checker.addHeldLeaf(leaf)
	}
	return true
}

// buildLeaf completes a sent leaf of the result from the first local leaf that gives its check.
func (x *Expander) buildLeaf(entry *Entry, id string, index int) bool {
	l, leaf := &entry.leaves[index], &x.result.Leaves[index]
	if len(l.dots) > 0 {
		x.dots = appendExpandedDots(x.dots[:0], id, l.dots)
		x.encodedDots[index] = revtree.AppendVersionVector(x.encodedDots[index][:0], x.dots)
		leaf.Dots = x.encodedDots[index]
	}
	heldFingerprint, isFound := x.completePath(l, index)
	if !isFound {
		return false
	}
	verifyBody := func(body []byte) (isValid bool, work int) {
		if work = len(body); l.flags&leafIDIsDerived != 0 {
			id := deriveID(leaf, body)
			if work *= derivationWorkFactor; id.IsZero() {
				return false, work
			}
			leaf.ID = id
		}
		return entry.isStandalone() || computeLeafCheck(x.checker.computeHeaderCheck(leaf)^heldFingerprint, body) == l.check, work
	}
	if !l.needsSource() {
		leaf.Body = l.patch.lastText
		isValid, _ := verifyBody(leaf.Body)
		return isValid
	}
	// The source is most likely the leaf itself, or one that the sender no longer has.
	for _, isLikely := range [...]bool{true, false} {
		for sourceIndex := range x.local.Leaves {
			source := &x.local.Leaves[sourceIndex]
			if isLikely != (source.ID == leaf.ID || findLeaf(x.result.Leaves, source.ID) < 0) {
				continue
			}
			if l.flags&leafHasFields == 0 {
				leaf.Fields = source.Fields
			}
			body, isFound := l.patch.apply(x.bodies[index], source.Body, verifyBody, x.Budget)
			x.bodies[index], leaf.Body = body, body
			if isFound {
				return true
			}
		}
	}
	return false
}
