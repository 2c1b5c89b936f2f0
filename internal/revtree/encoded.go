package revtree

import "encoding/binary"

// The functions in this file work on the output of AppendState. For a narrow
// state of few leaves, which most documents are, they allocate nothing.

// EncodedState locates the sections of an encoded narrow state. Its slices alias the encoding.
type EncodedState struct {
	// VersionVector is the output of AppendVersionVector.
	VersionVector []byte
	// Fields is everything between the version vector and the leaves. Other packages treat it as opaque.
	Fields []byte
	Leaves []EncodedLeaf
}

// EncodedLeaf locates the sections of an encoded leaf.
type EncodedLeaf struct {
	ID    RevisionID
	Flags byte
	// Dots is the output of AppendVersionVector, or nil if Flags omits it.
	Dots []byte
	// Fields is everything between the dots and the ancestors. Other packages treat it as opaque.
	Fields []byte
	// Ancestors holds AncestorCount encoded hashes, parent first.
	Ancestors     []byte
	AncestorCount int
	Body          []byte
}

func (d *decoder) skipDots(limit int) []byte {
	start := d.Data
	for range d.readCount("version vector entry", limit, 9) {
		d.ReadBytes(8)
		d.ReadUvarint()
	}
	return d.getBytesSince(start)
}

func (d *decoder) skipChannels() {
	for range d.readCount("channel", MergeLimitFactor*MaxChannelHistory, 1) {
		d.ReadField()
	}
}

// getBytesSince returns what d has consumed since its data was start.
func (d *decoder) getBytesSince(start []byte) []byte { return start[:len(start)-len(d.Data)] }

// readEncodedLeaf is the only parser of a leaf's layout. It validates the id and the ancestors.
func (d *decoder) readEncodedLeaf(leaf *EncodedLeaf) {
	*leaf = EncodedLeaf{ID: d.readRevisionID(), Flags: d.ReadUint8()}
	if leaf.Flags&flagDotsAreVersionVector == 0 {
		leaf.Dots = d.skipDots(MergeLimitFactor * MaxVersionVectorEntries)
	}
	start := d.Data
	if leaf.Flags&flagChannelsAreHistory == 0 {
		d.skipChannels()
	}
	if leaf.Flags&flagHasAttachments != 0 {
		d.ReadField()
	}
	leaf.Fields = d.getBytesSince(start)
	ancestors := d.readAncestors(leaf.ID.generation)
	leaf.Ancestors, leaf.AncestorCount, leaf.Body = ancestors.data, ancestors.count, d.readBody()
}

// ParseState locates the sections of a narrow state, and reuses the capacity of leafBuffer.
// It returns an error for any other state.
func ParseState(leafBuffer []EncodedLeaf, encodedState []byte) (EncodedState, error) {
	return parseState(leafBuffer, encodedState, maxNarrowLeaves)
}

// ParseWindow is ParseState for a narrow state or the window of a wide one.
func ParseWindow(leafBuffer []EncodedLeaf, encodedState []byte) (EncodedState, error) {
	return parseState(leafBuffer, encodedState, MaxWindowLeaves)
}

func parseState(leafBuffer []EncodedLeaf, encodedState []byte, maxLeafCount int) (EncodedState, error) {
	d := newDecoder(encodedState)
	versionVector := d.skipDots(maxNarrowVersionVectorEntries)
	start := d.Data
	d.readEncodedRouting()
	d.skipChannels()
	fields, leaves := d.getBytesSince(start), leafBuffer[:0]
	for index := range d.readCount("leaf", maxLeafCount, 1) {
		leaves = append(leaves, EncodedLeaf{})
		d.readEncodedLeaf(&leaves[index])
	}
	if len(leaves) == 0 {
		d.reportInvalid("a state without a leaf")
	}
	return EncodedState{versionVector, fields, leaves}, d.checkEnd()
}

// AppendTo is the inverse of ParseState.
func (s *EncodedState) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(append(append(dst, s.VersionVector...), s.Fields...), uint64(len(s.Leaves)))
	for index := range s.Leaves {
		leaf := &s.Leaves[index]
		dst = appendLeafPayload(leaf.AppendHeader(dst), leaf.getPath().ancestors, leaf.Body)
	}
	return dst
}

// AppendHeader appends the encoding of l up to its ancestors.
func (l *EncodedLeaf) AppendHeader(dst []byte) []byte {
	return append(append(append(AppendRevisionID(dst, l.ID), l.Flags), l.Dots...), l.Fields...)
}

func (l *EncodedLeaf) getPath() path { return path{l.ID, ancestorList{l.Ancestors, l.AncestorCount}} }

// AppendEncodedTransfer is AppendTransfer for an encoded state.
func AppendEncodedTransfer(dst, encodedState, encodedHaveSet []byte, options TransferOptions) ([]byte, error) {
	if !options.mayLimit(len(encodedState)) {
		if transfer, ok := appendNarrowTransfer(dst, encodedState, encodedHaveSet, options.OmitsRouting); ok {
			return transfer, nil
		}
	}
	s, err := DecodeState(encodedState)
	if err != nil {
		return dst, err
	}
	return AppendTransfer(dst, s, encodedHaveSet, options)
}

// mayLimit reports whether a limit could apply to a narrow state of stateBytes.
func (o *TransferOptions) mayLimit(stateBytes int) bool {
	return o.MaxBodyBytes > 0 && stateBytes > o.MaxBodyBytes || o.MaxPathBytes > 0 && stateBytes > o.MaxPathBytes || stateBytes > DefaultMaxPathBytes
}

// appendNarrowTransfer returns false unless the state is narrow and has all its bodies, and the
// have set is valid and not a sketch.
func appendNarrowTransfer(dst, encodedState, encodedHaveSet []byte, omitsRouting bool) ([]byte, bool) {
	var leafBuffer [4]EncodedLeaf
	var versionVectorBuffer [32]Dot
	var dotBuffer [2]Dot
	var leafIDBuffer [2]RevisionID
	s, stateError := ParseState(leafBuffer[:0], encodedState)
	receiver, haveSetError := decodeHaveSet(encodedHaveSet, versionVectorBuffer[:0], leafIDBuffer[:0])
	if stateError != nil || haveSetError != nil || receiver.sketch != nil {
		return nil, false
	}
	for index := range s.Leaves {
		leaf := &s.Leaves[index]
		d := newDecoder(s.GetDots(leaf))
		ancestors, needsBody := receiver.selectPayload(leaf.getPath(), d.readDots(dotBuffer[:0]))
		if d.HasFailed || leaf.Body == nil {
			return nil, false
		}
		leaf.Ancestors, leaf.AncestorCount = ancestors.data, ancestors.count
		leaf.OmitAbbreviatedAncestors()
		if !needsBody {
			leaf.Body = nil
		}
	}
	if omitsRouting {
		s.OmitRouting()
	}
	return s.AppendTransfer(dst), true
}

// GetDots returns the encoded dots of a leaf of s.
func (s *EncodedState) GetDots(leaf *EncodedLeaf) []byte {
	if leaf.Dots == nil {
		return s.VersionVector
	}
	return leaf.Dots
}

// AppendEncodedHaveSet is AppendHaveSet for an encoded state.
func AppendEncodedHaveSet(dst, encodedState []byte) ([]byte, error) {
	var leafBuffer [4]EncodedLeaf
	if s, err := ParseState(leafBuffer[:0], encodedState); err == nil {
		dst = binary.AppendUvarint(append(append(dst, haveSetLeaves), s.VersionVector...), uint64(len(s.Leaves)))
		for index := range s.Leaves {
			dst = AppendRevisionID(dst, s.Leaves[index].ID)
		}
		return dst, nil
	}
	s, err := DecodeState(encodedState)
	if err != nil {
		return dst, err
	}
	return AppendHaveSet(dst, s), nil
}
