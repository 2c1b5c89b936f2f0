package revtree

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// The encoding of a state, on disk and inside a transfer. Integers are uvarints.
//
//	state:       version vector, fields, leaf count, leaves by descending id
//	fields:      [routingMarker, byte length, routing state], channel history
//	leaf:        id, flags, [dots], [channels], [attachments], ancestors, body
//	ancestors:   count, byte length, encoded hashes
//	attachments: byte length, count, attachments
//	body:        0 if absent, else length + 1 and the bytes
const (
	flagDeleted = 1 << iota
	flagHasAttachments
	// The last two flags omit a list. Only the sole leaf of a state may use them,
	// so that decoding never expands its input.
	flagDotsAreVersionVector
	flagChannelsAreHistory

	standaloneLeafFlags = flagDeleted | flagHasAttachments
	soleLeafFlags       = standaloneLeafFlags | flagDotsAreVersionVector | flagChannelsAreHistory

	minLeafBytes       = 7
	minAttachmentBytes = 52
)

// AppendState appends the encoding of s, with the bodies that are loaded.
func AppendState(dst []byte, s *State) []byte {
	branches := s.getSortedBranches()
	dst = s.appendHeader(dst, s.versionVector, len(branches))
	for _, b := range branches {
		dst = appendLeafHeader(dst, &b.Leaf, s.getOmissionFlags(b))
		dst = appendLeafPayload(dst, b.ancestors, b.Body)
	}
	return dst
}

// DecodeState decodes the output of AppendState. The state aliases data.
func DecodeState(data []byte) (*State, error) {
	d := newDecoder(data)
	var content Transfer
	d.readContent(&content)
	if err := d.checkEnd(); err != nil {
		return nil, err
	}
	s := newState(content.branches, content.versionVector, content.channelHistory)
	s.carriedRouting = content.carriedRouting
	return s, nil
}

func (s *State) getOmissionFlags(b *branch) (flags byte) {
	if len(s.branches) == 1 && slices.Equal(b.Dots, s.versionVector) {
		flags |= flagDotsAreVersionVector
	}
	if len(s.branches) == 1 && slices.Equal(b.Channels, s.channelHistory) {
		flags |= flagChannelsAreHistory
	}
	return flags
}

func (s *State) appendHeader(dst []byte, versionVector VersionVector, leafCount int) []byte {
	return binary.AppendUvarint(s.appendFields(AppendVersionVector(dst, versionVector)), uint64(leafCount))
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func appendChannels(dst []byte, channels []string) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(channels)))
	for _, channel := range channels {
		dst = appendText(dst, channel)
	}
	return dst
}

// appendLeafHeader appends the part of a leaf that a transfer never omits.
func appendLeafHeader(dst []byte, leaf *Leaf, flags byte) []byte {
	if leaf.Deleted {
		flags |= flagDeleted
	}
	if len(leaf.Attachments) > 0 {
		flags |= flagHasAttachments
	}
	dst = append(AppendRevisionID(dst, leaf.ID), flags)
	if flags&flagDotsAreVersionVector == 0 {
		dst = AppendVersionVector(dst, leaf.Dots)
	}
	if flags&flagChannelsAreHistory == 0 {
		dst = appendChannels(dst, leaf.Channels)
	}
	if len(leaf.Attachments) == 0 {
		return dst
	}
	encoded := binary.AppendUvarint(nil, uint64(len(leaf.Attachments)))
	for _, attachment := range leaf.Attachments {
		encoded = appendText(appendText(encoded, attachment.Name), attachment.ContentType)
		position := attachment.RevisionPosition
		if attachment.RequiresProof {
			position = position&MaxGeneration | requiresProofBit
		}
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(attachment.Length)), position)
		encoded = append(append(encoded, attachment.SHA256[:]...), attachment.MD5[:]...)
	}
	return append(binary.AppendUvarint(dst, uint64(len(encoded))), encoded...)
}

func appendLeafPayload(dst []byte, ancestors ancestorList, body []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(ancestors.count)), uint64(len(ancestors.data)))
	dst = append(dst, ancestors.data...)
	if body == nil {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(body))+1), body...)
}

// readContent reads a state's encoding into content and checks the invariants
// that need no path search. content.kind must be set.
func (d *decoder) readContent(content *Transfer) {
	content.versionVector = d.readDots(nil)
	content.carriedRouting, content.channelHistory = d.readFields()
	leafCount := d.readCount("leaf", MergeLimitFactor*MaxLeaves, minLeafBytes)
	isWhole := content.kind != transferDifference
	if isWhole && leafCount == 0 && (len(content.versionVector)+len(content.channelHistory) > 0 || content.HasRouting()) {
		d.reportInvalid("a version vector, channel history or routing state without a leaf")
	}
	allowedFlags := byte(standaloneLeafFlags)
	if isWhole && leafCount == 1 {
		allowedFlags = soleLeafFlags
	}
	content.branches = make([]branch, leafCount)
	for index := 0; index < leafCount && !d.HasFailed; index++ {
		b := &content.branches[index]
		d.readBranch(b, allowedFlags, content)
		switch {
		case index > 0 && compareBranchIDs(&content.branches[index-1], b) >= 0:
			d.reportInvalid("leaves are not in descending order")
		case isWhole && !content.versionVector.Dominates(b.Dots):
			d.reportInvalid("the version vector does not cover the dots of a leaf")
		case len(SubtractChannels(b.Channels, content.channelHistory)) > 0:
			d.reportInvalid("the channel history lacks a channel of a leaf")
		}
	}
}

// readBranch uses content only for the omission flags in allowedFlags.
func (d *decoder) readBranch(b *branch, allowedFlags byte, content *Transfer) {
	var leaf EncodedLeaf
	d.readEncodedLeaf(&leaf)
	if leaf.Flags&^allowedFlags != 0 {
		d.reportInvalid("unknown leaf flag")
	}
	if d.HasFailed {
		return
	}
	b.ID, b.Deleted, b.ancestors, b.Body = leaf.ID, leaf.Flags&flagDeleted != 0, leaf.getPath().ancestors, leaf.Body
	dots, fields := newDecoder(leaf.Dots), newDecoder(leaf.Fields)
	if leaf.Flags&flagDotsAreVersionVector != 0 {
		b.Dots = slices.Clone(content.versionVector)
	} else {
		b.Dots = dots.readDots(nil)
	}
	if leaf.Flags&flagChannelsAreHistory != 0 {
		b.Channels = content.channelHistory
	} else {
		b.Channels = fields.readChannels(MaxLeafChannels)
	}
	if leaf.Flags&flagHasAttachments != 0 {
		fields.ReadUvarint() // The section ends with the fields.
		b.Attachments = fields.readAttachments()
	}
	if err := cmp.Or(dots.checkEnd(), fields.checkEnd()); err != nil {
		d.setError(err)
	}
	if len(b.Dots) == 0 || len(b.Channels) > MaxLeafChannels {
		d.reportInvalid("a leaf has no dot or too many channels")
	}
}

func (d *decoder) readChannels(limit int) []string {
	count := d.readCount("channel", limit, 1)
	if count == 0 {
		return nil
	}
	channels := make([]string, count)
	for index := range channels {
		channels[index] = string(d.readText())
	}
	if !isStrictlySorted(channels) {
		d.reportInvalid("channels are not sorted and distinct")
	}
	return channels
}

// requiresProofBit encodes Attachment.RequiresProof within RevisionPosition, which earlier releases accept.
const requiresProofBit = MaxGeneration + 1

func (d *decoder) readAttachments() []Attachment {
	attachments := make([]Attachment, d.readCount("attachment", MaxAttachments, minAttachmentBytes))
	for index := range attachments {
		attachment := &attachments[index]
		attachment.Name, attachment.ContentType = string(d.readText()), string(d.readText())
		length := d.ReadUvarint()
		attachment.Length, attachment.RevisionPosition = int64(length), d.ReadUvarint()
		if attachment.RevisionPosition&^MaxGeneration == requiresProofBit {
			attachment.RevisionPosition, attachment.RequiresProof = attachment.RevisionPosition&MaxGeneration, true
		}
		copy(attachment.SHA256[:], d.ReadBytes(uint64(len(attachment.SHA256))))
		copy(attachment.MD5[:], d.ReadBytes(uint64(len(attachment.MD5))))
		if length > math.MaxInt64 || index > 0 && attachments[index-1].Name >= attachment.Name {
			d.reportInvalid("attachments are unsorted or a length is out of range")
		}
	}
	return attachments
}

func (d *decoder) readAncestors(generation uint64) ancestorList {
	count := d.readCount("ancestor", MaxPathLength-1, 2)
	data := d.ReadField()
	section := newDecoder(data)
	for range count {
		if len(section.Data) > binaryHashLength && section.Data[0] == 0 {
			section.Data = section.Data[1+binaryHashLength:]
		} else if isAbbreviation(section.Data) {
			section.ReadBytes(uint64(len(abbreviationPrefix) + AbbreviationBytes))
		} else if section.readEncodedHash() == nil {
			break
		}
	}
	if section.checkEnd() != nil || uint64(count) >= generation {
		d.reportInvalid("malformed path")
		return ancestorList{}
	}
	return ancestorList{data, count}
}

func (d *decoder) readBody() []byte {
	if length := d.ReadUvarint(); length > 0 {
		return d.ReadBytes(length - 1)
	}
	return nil
}

// Validate checks every invariant of s, including those that DecodeState skips.
// It does not require bodies to be loaded.
func (s *State) Validate() error {
	decoded, err := DecodeState(AppendState(nil, s))
	if err != nil {
		return err
	}
	if decoded.Digest() != s.Digest() || decoded.liveLeafCount != s.liveLeafCount || decoded.maxGeneration != s.maxGeneration ||
		!slices.Equal(decoded.LeafChannels(), s.LeafChannels()) || len(s.branches) > 0 && decoded.Winner().ID != s.Winner().ID {
		return fmt.Errorf("%w: derived fields disagree with the leaves", ErrInvalidEncoding)
	}
	for _, b := range s.branches {
		if descendant := decoded.findDescendant(b.ID); descendant != nil {
			return fmt.Errorf("%w: leaf %s is an ancestor of leaf %s", ErrInvalidEncoding, b.ID, descendant.ID)
		}
	}
	return nil
}
