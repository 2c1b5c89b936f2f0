// Package workload generates, from a seed, the fleet that the benchmarks run: work orders, crews,
// depots, edits, and the leaves that each replica must hold afterwards. Every function is
// deterministic, so separate machines compute the same fleet without communicating.
package workload

import (
	"strconv"
	"time"
)

// Keys that separate the random streams derived from one seed.
const (
	streamVocabulary = iota
	streamDocumentID
	streamFixedFields
	streamEditedFields
	streamCrew
	streamServerEdits
	streamOfflineEdits
	streamTablet
	streamAttachment
	streamRevisionID
	streamMemberEdits
	streamVisits
)

const firstUnixSecond, yearSeconds = 1767225600, 365 * 24 * 3600

var (
	statuses    = []string{"open", "scheduled", "in_progress", "on_hold", "awaiting_parts", "completed"}
	assetKinds  = []string{"pump", "valve", "transformer", "switchgear", "boiler", "compressor", "hoist", "meter", "pipeline"}
	results     = []string{"pass", "pass", "pass", "fail", "advisory", "not_applicable"}
	measurands  = []string{"pressure", "temperature", "vibration", "flow_rate", "voltage", "current", "wall_thickness", "insulation"}
	units       = []string{"kPa", "degC", "mm/s", "l/min", "V", "A", "mm", "MOhm"}
	checkpoints = []string{"isolation", "guarding", "earthing", "signage", "lubrication", "fixings", "seals", "housekeeping", "access", "alarms"}
)

// FormatDocumentID returns the id of the document with the given index. Ids are uniformly
// distributed, so their order says nothing about a document's channels.
func FormatDocumentID(seed, documentIndex uint64) string {
	random := newStream(seed, streamDocumentID, documentIndex)
	return string(appendHex(appendHex([]byte("wo-"), random.next(), 16), random.next(), 4))
}

// AppendBody appends a work order of about 2 KB to dst: a compact JSON object without special
// members. The asset, site and description depend on documentIndex only; the status, readings,
// checklist and notes also depend on version, which stands for one edit. Channel names must need
// no JSON escaping.
func AppendBody(dst []byte, seed, documentIndex, version uint64, channels []string) []byte {
	return appendOrder(dst, MediumBodies, seed, documentIndex, version, channels)
}

// BodySize selects the shape of a work order. The zero value is MediumBodies.
type BodySize string

// The values of BodySize.
const (
	// SmallBodies have about 250 bytes: a title, a status, a timestamp and two checklist items.
	SmallBodies  BodySize = "250B"
	MediumBodies BodySize = "2KB"
	// LargeBodies have about 50 KB: visitCount earlier work orders precede the members that are edited.
	LargeBodies BodySize = "50KB"

	visitCount = 24
)

func appendOrder(dst []byte, size BodySize, seed, documentIndex, version uint64, channels []string) []byte {
	w := newBodyWriter(dst, newStream(seed, streamFixedFields, documentIndex))
	w.writeHeader(channels)
	if size == SmallBodies {
		w.write(`,"title":"`).writeText(3, 6).write(`"`)
		w.random = newStream(seed, streamEditedFields, documentIndex, version)
		return w.writeStatus().writeChecklist(2).write(`}`).buffer
	}
	w.writeFixedFields()
	if size == LargeBodies {
		w.random = newStream(seed, streamVisits, documentIndex)
		w.write(`,"visits":[`)
		for index := range visitCount {
			w.writeSeparator(index).write(`{"visit":"`).writeUUID().write(`"`)
			w.writeFixedFields()
			w.writeEditedFields()
			w.write(`}`)
		}
		w.write(`]`)
	}
	w.random = newStream(seed, streamEditedFields, documentIndex, version)
	w.writeEditedFields()
	return w.write(`}`).buffer
}

type bodyWriter struct {
	buffer []byte
	words  []string
	random stream
	// unixSecond, if not zero, is the value of every timestamp. Otherwise each is drawn from one year.
	unixSecond int
}

func newBodyWriter(dst []byte, random stream) *bodyWriter {
	return &bodyWriter{buffer: dst, words: getWordTable(), random: random}
}

func (w *bodyWriter) writeHeader(channels []string) *bodyWriter {
	w.write(`{"type":"work_order","channels":[`)
	for index, channel := range channels {
		w.writeSeparator(index).write(`"`).write(channel).write(`"`)
	}
	return w.write(`]`)
}

func (w *bodyWriter) writeFixedFields() {
	w.write(`,"title":"`).writeText(4, 8)
	w.write(`","priority":`).writeInteger(1, 5)
	w.write(`,"created_at":"`).writeTimestamp()
	w.write(`","customer":{"account":"AC-`).writeInteger(100000, 999999)
	w.write(`","name":"`).writeText(2, 3)
	w.write(`"},"asset":{"id":"`).writeUUID()
	w.write(`","kind":"`).writeChoice(assetKinds)
	w.write(`","serial_number":"`).writeHex(10)
	w.write(`"},"site":{"address":"`).writeInteger(1, 400).write(" ").writeText(2, 4)
	w.write(`","latitude":`).writeDecimal(50, 58, 5)
	w.write(`,"longitude":-`).writeDecimal(0, 5, 5)
	w.write(`},"description":"`).writeText(12, 40).write(`"`)
}

func (w *bodyWriter) writeEditedFields() {
	w.writeStatus().write(`,"updated_by":"inspector-`).writeInteger(1, 40000)
	w.write(`","readings":[`)
	for index := range w.random.generateBetween(2, 8) {
		w.writeSeparator(index).writeReading()
	}
	w.write(`]`).writeChecklist(w.random.generateBetween(3, 8))
	w.write(`,"parts":[`)
	for index := range w.random.generateBetween(0, 4) {
		w.writeSeparator(index).write(`{"part_number":"P-`).writeInteger(10000, 99999)
		w.write(`","quantity":`).writeInteger(1, 12).write(`}`)
	}
	w.write(`],"notes":[`)
	for index := range w.random.generateBetween(1, 4) {
		w.writeSeparator(index).writeNote()
	}
	w.write(`]`)
}

func (w *bodyWriter) writeStatus() *bodyWriter {
	return w.write(`,"status":"`).writeChoice(statuses).write(`","updated_at":"`).writeTimestamp().write(`"`)
}

func (w *bodyWriter) writeChecklist(itemCount int) *bodyWriter {
	w.write(`,"checklist":[`)
	for index := range itemCount {
		w.writeSeparator(index).write(`{"item":"`).writeChoice(checkpoints)
		w.write(`","result":"`).writeChoice(results).write(`"}`)
	}
	return w.write(`]`)
}

func (w *bodyWriter) writeReading() *bodyWriter {
	kind := w.random.generateInt(len(measurands))
	w.write(`{"measurand":"`).write(measurands[kind])
	w.write(`","value":`).writeDecimal(0, 900, 2)
	w.write(`,"unit":"`).write(units[kind])
	return w.write(`","taken_at":"`).writeTimestamp().write(`"}`)
}

func (w *bodyWriter) writeNote() *bodyWriter {
	w.write(`{"author":"inspector-`).writeInteger(1, 40000)
	w.write(`","written_at":"`).writeTimestamp()
	return w.write(`","text":"`).writeText(8, 30).write(`"}`)
}

func (w *bodyWriter) write(text string) *bodyWriter {
	w.buffer = append(w.buffer, text...)
	return w
}

func (w *bodyWriter) writeSeparator(elementIndex int) *bodyWriter {
	if elementIndex > 0 {
		w.buffer = append(w.buffer, ',')
	}
	return w
}

func (w *bodyWriter) writeChoice(choices []string) *bodyWriter {
	return w.write(choices[w.random.generateInt(len(choices))])
}

func (w *bodyWriter) writeText(minimumWordCount, maximumWordCount int) *bodyWriter {
	for index := range w.random.generateBetween(minimumWordCount, maximumWordCount) {
		bits := w.random.next()
		if index > 0 {
			if bits%11 == 0 {
				w.buffer = append(w.buffer, '.')
			}
			w.buffer = append(w.buffer, ' ')
		}
		w.write(w.words[bits>>(64-wordTableBits)])
	}
	return w
}

func (w *bodyWriter) writeInteger(low, high int) *bodyWriter {
	w.buffer = strconv.AppendInt(w.buffer, int64(w.random.generateBetween(low, high)), 10)
	return w
}

// writeDecimal never ends a number with 0, so implementations that parse numbers and print their
// shortest form, as CouchDB does, return the same text.
func (w *bodyWriter) writeDecimal(low, high, fractionDigitCount int) *bodyWriter {
	w.writeInteger(low, high).write(".")
	for range fractionDigitCount {
		w.buffer = append(w.buffer, byte('1'+w.random.generateInt(9)))
	}
	return w
}

func (w *bodyWriter) writeTimestamp() *bodyWriter {
	unixSecond := w.unixSecond
	if unixSecond == 0 {
		unixSecond = firstUnixSecond + w.random.generateInt(yearSeconds)
	}
	w.buffer = time.Unix(int64(unixSecond), 0).UTC().AppendFormat(w.buffer, time.RFC3339)
	return w
}

func (w *bodyWriter) writeHex(digitCount int) *bodyWriter {
	w.buffer = appendHex(w.buffer, w.random.next(), digitCount)
	return w
}

func (w *bodyWriter) writeUUID() *bodyWriter {
	return w.writeHex(8).write("-").writeHex(4).write("-4").writeHex(3).write("-").writeHex(4).write("-").writeHex(12)
}

func appendHex(dst []byte, bits uint64, digitCount int) []byte {
	for range digitCount {
		dst = append(dst, "0123456789abcdef"[bits&15])
		bits >>= 4
	}
	return dst
}
