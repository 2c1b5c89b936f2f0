package dump

import (
	"bytes"
	"iter"
	"slices"

	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/revtree"
)

// The bounds of an EditDetector's memory and time.
const (
	maxSampleBytes   = 8 << 20
	maxMemberNames   = 1024
	maxValuesPerName = 64
	maxValueBytes    = 128
	maxSearchedDepth = 3
	maxSearchedBytes = 32 << 20
	// overheadBytes is added to the length of each sample, attachment and candidate.
	overheadBytes = 256
)

// An EditDetector proves that an export without checksums was edited: it finds another content whose hash is the id
// of an unverified record. It tries the record with one change undone, and takes former values from the other records.
// So it misses some edits, but unlike a mismatch of the hash it never reports a random id. The zero value is ready to use.
type EditDetector struct {
	valuesByName map[string][][]byte
	samples      []sampledRecord
	sampleBytes  int
}

type sampledRecord struct {
	*revisionVerifier
	line      int
	body      []byte
	isDeleted bool
	byteCount int
}

// AddRecord takes a record with a revision, and its result of VerifyContent.
func (d *EditDetector) AddRecord(record Record, verdict Verdict) {
	parsed, _ := document.ParseValue(record.Text) // Read has validated it
	if d.valuesByName == nil {
		d.valuesByName = map[string][][]byte{}
	}
	d.collectValues(parsed.Body, 1)
	byteCount := len(parsed.ID) + len(parsed.Body) + overheadBytes*(1+len(parsed.Attachments))
	if verdict != Unverified || d.sampleBytes+byteCount > maxSampleBytes {
		return
	}
	if verifier := newRevisionVerifier(&parsed); !verifier.matchesContent(parsed.Body, parsed.Deleted) {
		d.sampleBytes += byteCount
		d.samples = append(d.samples, sampledRecord{verifier, record.Line, bytes.Clone(parsed.Body), parsed.Deleted, byteCount})
	}
}

func (d *EditDetector) collectValues(object []byte, depth int) {
	for name, value := range document.IterateMembers(object) {
		values, isKnown := d.valuesByName[string(name)]
		if (isKnown || len(d.valuesByName) < maxMemberNames) && len(values) < maxValuesPerName && max(len(name), len(value)) <= maxValueBytes &&
			!slices.ContainsFunc(values, func(known []byte) bool { return bytes.Equal(known, value) }) {
			d.valuesByName[string(name)] = append(values, bytes.Clone(value))
		}
		if depth < maxSearchedDepth {
			d.collectValues(value, depth+1)
		}
	}
}

// FindEdit returns the id and the line of an edited record, if it finds one.
func (d *EditDetector) FindEdit() (documentID string, line int, isFound bool) {
	remainingBytes := maxSearchedBytes
	for _, sample := range d.samples {
		if sample.matchesContent(sample.body, !sample.isDeleted) {
			return sample.documentID, sample.line, true
		}
		for candidate := range d.iterateCandidates(sample.body, 1) {
			// Programs that generate documents copy the id of the empty one from CouchDB's manual.
			if string(candidate) != "{}" && sample.matchesContent(candidate, sample.isDeleted) && !isReformatted(sample.body, candidate) {
				return sample.documentID, sample.line, true
			}
			if remainingBytes -= sample.byteCount; remainingBytes < 0 {
				return "", 0, false
			}
		}
	}
	return "", 0, false
}

// isReformatted reports whether two bodies differ only as after a JavaScript tool's round trip, such as 2.0 and 2.
func isReformatted(left, right []byte) bool {
	return document.ComputeContentHash(&revtree.Leaf{Body: left}) == document.ComputeContentHash(&revtree.Leaf{Body: right})
}

// iterateCandidates yields object without one member, without its last members, and with another value of one member.
func (d *EditDetector) iterateCandidates(object []byte, depth int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if depth > maxSearchedDepth {
			return
		}
		var names, values, encoded [][]byte
		for name, value := range document.IterateMembers(object) {
			names, values, encoded = append(names, name), append(values, value), append(encoded, encodeMember(name, value))
		}
		for index, name := range slices.Backward(names) {
			yieldMember := func(member []byte) bool {
				return yield(joinMembers(slices.Concat(encoded[:index], [][]byte{member}, encoded[index+1:])...))
			}
			if !yieldMember(nil) || !yield(joinMembers(encoded[:index]...)) {
				return
			}
			for _, value := range d.valuesByName[string(name)] {
				if !yieldMember(encodeMember(name, value)) {
					return
				}
			}
			for value := range d.iterateCandidates(values[index], depth+1) {
				if !yieldMember(encodeMember(name, value)) {
					return
				}
			}
		}
	}
}

func encodeMember(name, value []byte) []byte {
	return append(append(document.AppendString(nil, string(name)), ':'), value...)
}
