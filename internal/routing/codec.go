package routing

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/binread"
)

// The encoding, in which every integer but a fingerprint is a varint:
//
//	state      = (assignmentCount<<2 | state flags) history assignment* [count deletion*] [count assignment*]
//	assignment = flags [number source] channels [revision] [author] [authorLeaves] time
//	deletion   = isOverridden revision
//	revision   = generation fingerprint
//	channels   = 0, for the whole dictionary | (count+1) (dictionaryIndex+1 | 0 length name)*
//
// The caller supplies the dictionary of the history. The history is the dictionary of every other list.
const (
	stateHasDeletions = 1 << iota
	stateHasRequests
	stateFlagBits = iota
)

const (
	assignmentIsMove = 1 << iota
	assignmentIsFinal
	assignmentIsReadByAuthor
	assignmentHasRevision
	assignmentHasAuthor
	assignmentIsMigrated
	assignmentHasAuthorLeaves
	assignmentIsCorrection
	assignmentIsOverruled
	assignmentFlagMask = 1<<iota - 1
	requestFlagMask    = assignmentIsMove | assignmentHasRevision
)

const (
	minAssignmentBytes = 3
	minDeletionBytes   = 10
)

// Digest identifies s without its requests and AuthorLeaves. It is 0 if s has nothing else, or if every assignment is migrated.
func (s State) Digest() uint64 {
	if len(s.History)+len(s.Assignments)+len(s.Deletions) == 0 || s.isMigrated() {
		return 0
	}
	var buffer [256]byte
	s.Requests = nil
	if slices.ContainsFunc(s.Assignments, Assignment.hasAuthorLeaves) {
		s.Assignments = slices.Clone(s.Assignments)
		for index := range s.Assignments {
			s.Assignments[index].AuthorLeaves = Revision{}
		}
	}
	return max(xxh3.Hash(AppendState(buffer[:0], s, nil)), 1)
}

// AppendState appends the encoding of s. dictionary is any sorted list of channels that the decoder also has, or nil.
// If it equals the history, a document that a hub has created and nobody has moved takes 10 bytes.
func AppendState(dst []byte, s State, dictionary []string) []byte {
	flags := selectFlag(len(s.Deletions) > 0, stateHasDeletions) | selectFlag(len(s.Requests) > 0, stateHasRequests)
	dst = binary.AppendUvarint(dst, uint64(len(s.Assignments))<<stateFlagBits|flags)
	dst = appendChannels(dst, s.History, dictionary)
	dst = appendAssignments(dst, s.Assignments, s.History)
	if len(s.Deletions) > 0 {
		dst = binary.AppendUvarint(dst, uint64(len(s.Deletions)))
		for _, deletion := range s.Deletions {
			dst = appendRevision(binary.AppendUvarint(dst, selectFlag(deletion.IsOverridden, 1)+selectFlag(deletion.IsPresumed, 1)), deletion.Revision)
		}
	}
	if len(s.Requests) > 0 {
		dst = appendAssignments(binary.AppendUvarint(dst, uint64(len(s.Requests))), s.Requests, s.History)
	}
	return dst
}

func selectFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

func appendAssignments(dst []byte, assignments []Assignment, history []string) []byte {
	for _, assignment := range assignments {
		isMove, hasRevision, hasAuthor := assignment.Number > 0, assignment.Revision.Generation > 0, assignment.Author != ""
		dst = binary.AppendUvarint(dst, selectFlag(isMove, assignmentIsMove)|selectFlag(hasRevision, assignmentHasRevision)|selectFlag(hasAuthor, assignmentHasAuthor)|
			selectFlag(assignment.IsFinal, assignmentIsFinal)|selectFlag(assignment.IsReadByAuthor, assignmentIsReadByAuthor)|
			selectFlag(assignment.IsMigrated, assignmentIsMigrated)|selectFlag(assignment.hasAuthorLeaves(), assignmentHasAuthorLeaves)|
			selectFlag(assignment.IsCorrection, assignmentIsCorrection)|selectFlag(assignment.IsOverruled, assignmentIsOverruled))
		if isMove {
			dst = appendChannels(binary.AppendUvarint(dst, assignment.Number), assignment.Source, history)
		}
		dst = appendChannels(dst, assignment.Channels, history)
		if hasRevision {
			dst = appendRevision(dst, assignment.Revision)
		}
		if hasAuthor {
			dst = appendText(dst, assignment.Author)
		}
		if assignment.hasAuthorLeaves() {
			dst = appendRevision(dst, assignment.AuthorLeaves)
		}
		dst = binary.AppendUvarint(dst, assignment.Time)
	}
	return dst
}

func appendChannels(dst []byte, channels, dictionary []string) []byte {
	if slices.Equal(channels, dictionary) {
		return append(dst, 0)
	}
	dst = binary.AppendUvarint(dst, uint64(len(channels))+1)
	for _, channel := range channels {
		if index, isFound := slices.BinarySearch(dictionary, channel); isFound {
			dst = binary.AppendUvarint(dst, uint64(index)+1)
		} else {
			dst = appendText(append(dst, 0), channel)
		}
	}
	return dst
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}

func appendRevision(dst []byte, revision Revision) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, revision.Generation), revision.Fingerprint)
}

// DecodeState decodes the output of AppendState from the start of data, and checks the invariants and the limits of State.
// The result may share the storage of dictionary, but not that of data.
func DecodeState(data []byte, dictionary []string) (s State, rest []byte, err error) {
	d := decoder{Decoder: binread.Decoder{Data: data}, remainingChannels: DecodeLimitFactor * (MaxHistory + MaxChannelReferences)}
	header := d.ReadUvarint()
	s.History = d.readChannels(dictionary)
	s.Assignments = d.readAssignments(header>>stateFlagBits, s.History, assignmentFlagMask)
	if header&stateHasDeletions != 0 {
		s.Deletions = d.readDeletions()
	}
	if header&stateHasRequests != 0 {
		s.Requests = d.readAssignments(d.ReadUvarint(), s.History, requestFlagMask)
	}
	if d.HasFailed || s.exceedsLimits(DecodeLimitFactor) || !s.hasValidAssignments() {
		return State{}, nil, ErrInvalidEncoding
	}
	return s, d.Data, nil
}

func (s State) hasValidAssignments() bool {
	if slices.ContainsFunc(s.Assignments, func(assignment Assignment) bool { return !isSubset(assignment.Channels, s.History) }) {
		return false
	}
	return !s.IsAssigned() || s.Assignments[0].Number == 0 &&
		(len(s.Assignments) == 1 || s.hasEqualAssignments(State{Assignments: normalizeAssignments(slices.Clone(s.Assignments))}))
}

type decoder struct {
	binread.Decoder
	// remainingChannels bounds the sum of the lengths of the lists that are still to be read.
	remainingChannels int
}

func (d *decoder) readAssignments(count uint64, history []string, flagMask uint64) []Assignment {
	if count > uint64(min(len(d.Data)/minAssignmentBytes, DecodeLimitFactor*MaxAssignments)) {
		d.Fail()
	}
	if count == 0 || d.HasFailed {
		return nil
	}
	assignments := make([]Assignment, count)
	for index := range assignments {
		assignment, flags := &assignments[index], d.ReadUvarint()
		assignment.IsFinal, assignment.IsReadByAuthor = flags&assignmentIsFinal != 0, flags&assignmentIsReadByAuthor != 0
		assignment.IsMigrated = flags&assignmentIsMigrated != 0
		assignment.IsCorrection, assignment.IsOverruled = flags&assignmentIsCorrection != 0, flags&assignmentIsOverruled != 0
		if flags&assignmentIsMove != 0 {
			assignment.Number, assignment.Source = d.ReadUvarint(), d.readChannels(history)
			if assignment.Number == 0 || assignment.Number > MaxNumber || assignment.IsReadByAuthor {
				d.Fail()
			}
		}
		assignment.Channels = d.readChannels(history)
		if flags&assignmentHasRevision != 0 {
			assignment.Revision = d.readRevision()
		}
		if flags&assignmentHasAuthor != 0 {
			assignment.Author = d.readText()
		}
		if flags&assignmentHasAuthorLeaves != 0 {
			assignment.AuthorLeaves = d.readRevision()
		}
		assignment.Time = d.ReadUvarint()
		isProvisionalMove := flags&(assignmentIsMove|assignmentIsFinal|assignmentIsMigrated) == assignmentIsMove
		if flags&^flagMask != 0 || assignment.IsCorrection && !isProvisionalMove || assignment.IsOverruled && !assignment.IsCorrection {
			d.Fail()
		}
	}
	return assignments
}

func (d *decoder) readDeletions() []Deletion {
	deletions := make([]Deletion, d.ReadCount(min(len(d.Data)/minDeletionBytes, maxDeletions)))
	for index := range deletions {
		kind := d.ReadCount(2)
		deletions[index] = Deletion{IsOverridden: kind > 0, IsPresumed: kind == 2, Revision: d.readRevision()}
		if index > 0 && compareRevisions(deletions[index-1].Revision, deletions[index].Revision) >= 0 {
			d.Fail()
		}
	}
	return deletions
}

func (d *decoder) readChannels(dictionary []string) (channels []string) {
	switch code := d.ReadCount(min(len(d.Data), d.remainingChannels, DecodeLimitFactor*MaxHistory) + 1); code {
	case 0:
		channels = slices.Clip(dictionary)
	case 1:
	default:
		channels = make([]string, code-1)
		for index := range channels {
			if position := d.ReadCount(len(dictionary)); position > 0 {
				channels[index] = dictionary[position-1]
			} else {
				channels[index] = d.readText()
			}
			if index > 0 && channels[index-1] >= channels[index] {
				d.Fail()
			}
		}
	}
	d.remainingChannels -= len(channels)
	return channels
}

func (d *decoder) readText() string { return string(d.ReadBytes(uint64(d.ReadCount(maxTextBytes)))) }

func (d *decoder) readRevision() Revision {
	revision := Revision{Generation: d.ReadUvarint(), Fingerprint: d.ReadUint64()}
	if revision.Generation == 0 {
		d.Fail()
	}
	return revision
}
