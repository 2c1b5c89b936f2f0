package workload

import (
	"bytes"
	"encoding/base64"
	"slices"
)

// EditStyle says what one edit changes. The zero value is MemberEdits.
type EditStyle string

// The values of EditStyle.
const (
	// MemberEdits change the timestamp and one to three other members.
	MemberEdits EditStyle = "members"
	// SingleMemberEdits change the timestamp and one other member.
	SingleMemberEdits EditStyle = "one-member"
	// Rewrites replace every editable member, which is 70% of a medium body.
	Rewrites EditStyle = "rewrite"
)

const (
	offlineSeconds = 21 * 24 * 3600
	// Appending to a full array removes its first element, which bounds the size of a hot document.
	maximumReadingCount, maximumNoteCount = 9, 5
)

// History computes the bodies on the path from a document's first revision to the end of one
// author's branch. It is not safe for concurrent use, but those of one Crew are independent.
type History struct {
	Document *Document

	crew   *Crew
	author Author
	// body is that of the revision at generation.
	body       []byte
	generation int
}

// NewHistory returns the history of the author's branch of document.
func (c *Crew) NewHistory(document *Document, author Author) *History {
	return &History{Document: document, crew: c, author: author}
}

// AppendBody appends the body at the given generation, which must not be below that of an earlier call.
func (h *History) AppendBody(dst []byte, generation int) []byte {
	fleet, document := &h.crew.fleet, h.Document
	switch {
	case document.file != nil:
		return h.appendCorpusBody(dst, generation)
	case document.fate == fateDeleted && generation > 1:
		return append(dst, `{"_deleted":true}`...)
	case fleet.Edits == Rewrites:
		version := newRevisionKey(document, h.author, generation).version
		dst = appendOrder(dst, fleet.BodySize, fleet.Seed, document.index, version, h.crew.Channels)
	default:
		h.advanceTo(generation)
		dst = append(dst, h.body...)
	}
	if document.isOversized && generation > document.BaseGeneration {
		scan := h.crew.generateBytes(document, base64.StdEncoding.DecodedLen(oversizedBodyBytes))
		dst = append(base64.StdEncoding.AppendEncode(append(dst[:len(dst)-1], `,"scans":["`...), scan), `"]}`...)
	}
	return dst
}

// GeneratePhoto returns the incompressible attachment of a photo document, and nil for any other.
func (h *History) GeneratePhoto() []byte {
	if !h.Document.IsPhoto() {
		return nil
	}
	return h.crew.generateBytes(h.Document, PhotoBytes)
}

func (h *History) advanceTo(generation int) {
	fleet := &h.crew.fleet
	if h.body == nil {
		h.body, h.generation = appendOrder(nil, fleet.BodySize, fleet.Seed, h.Document.index, 0, h.crew.Channels), h.Document.AgedGeneration+1
	}
	for h.generation < generation {
		h.generation++
		w := newBodyWriter(nil, newStream(fleet.Seed, streamMemberEdits, h.Document.index, newRevisionKey(h.Document, h.author, h.generation).version))
		w.unixSecond = h.generateEditTime(&w.random)
		h.editOrder(w)
		if h.Document.fate == fateReassigned && h.generation == h.Document.BaseGeneration {
			h.body = bytes.Replace(h.body, []byte(`["crew-`), []byte(`["other-crew-`), 1)
		}
	}
}

// generateEditTime spreads the base's edits over three weeks and those of the branch over the next
// three. The result increases with the generation.
func (h *History) generateEditTime(random *stream) (unixSecond int) {
	start, index, count := firstUnixSecond+yearSeconds, h.generation-1, h.Document.BaseGeneration
	if h.generation > h.Document.BaseGeneration {
		branch, _ := h.Document.GetBranch(h.Document.getRevisionAuthor(h.author, h.generation))
		if branch.ForkDepth > 0 { // later than every edit of the server
			start, count = start+offlineSeconds, count+branch.ForkDepth
		}
		start, index, count = start+offlineSeconds, index-count, branch.Generation-count
		if count <= 0 { // an interactive branch has no last generation
			count = offlineSeconds / 60
		}
	}
	return start + offlineSeconds/count*index + random.generateInt(offlineSeconds/count)
}

// editOrder applies one edit. The editable members are the last of their names in the body.
func (h *History) editOrder(w *bodyWriter) {
	start, end := h.findValue(`"updated_at":"`, '"')
	h.body = slices.Replace(h.body, start, end, w.writeTimestamp().takeBuffer()...)
	changeCount, generateLimit := 1, 90
	if h.crew.fleet.Edits != SingleMemberEdits {
		changeCount = w.random.generateBetween(1, 3)
	}
	if h.crew.fleet.BodySize == SmallBodies {
		generateLimit = 55 // no readings or notes
	}
	for range changeCount {
		switch draw := w.random.generateInt(generateLimit); {
		case draw < 25:
			start, _ := h.findValue(`"status":"`, '"')
			h.replaceChoice(w, start, statuses)
		case draw < 55:
			h.answerChecklistItem(w)
		case draw < 75:
			h.appendElement(`"readings":[`, w.writeReading().takeBuffer(), maximumReadingCount)
		default:
			h.appendElement(`"notes":[`, w.writeNote().takeBuffer(), maximumNoteCount)
		}
	}
}

// findValue returns the range between the last occurrence of prefix and the next terminator.
func (h *History) findValue(prefix string, terminator byte) (start, end int) {
	start = bytes.LastIndex(h.body, []byte(prefix)) + len(prefix)
	return start, start + bytes.IndexByte(h.body[start:], terminator)
}

// replaceChoice replaces the content of the string at offset start with a different one of choices.
func (h *History) replaceChoice(w *bodyWriter, start int, choices []string) {
	end := start + bytes.IndexByte(h.body[start:], '"')
	choice := h.body[start:end]
	for bytes.Equal(choice, h.body[start:end]) {
		choice = w.writeChoice(choices).takeBuffer()
	}
	h.body = slices.Replace(h.body, start, end, choice...)
}

func (h *History) answerChecklistItem(w *bodyWriter) {
	prefix := []byte(`"result":"`)
	start, end := h.findValue(`"checklist":[`, ']')
	for range 1 + w.random.generateInt(bytes.Count(h.body[start:end], prefix)) {
		start += bytes.Index(h.body[start:], prefix) + len(prefix)
	}
	h.replaceChoice(w, start, results)
}

// appendElement appends to a non-empty array of flat objects.
func (h *History) appendElement(prefix string, element []byte, maximumCount int) {
	start, end := h.findValue(prefix, ']')
	isFull := bytes.Count(h.body[start:end], []byte("{")) >= maximumCount
	h.body = slices.Insert(h.body, end, append([]byte(","), element...)...)
	if isFull {
		h.body = slices.Delete(h.body, start, start+bytes.IndexByte(h.body[start:], '}')+len("},"))
	}
}

// takeBuffer returns what w has written, which is valid until the next write, and empties w.
func (w *bodyWriter) takeBuffer() []byte {
	written := w.buffer
	w.buffer = written[:0]
	return written
}
