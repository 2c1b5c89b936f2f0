package store

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/revtree"
)

// Flags of headers, entries and records.
const (
	flagDeleted         = 1 << iota // the winner is a tombstone
	flagConflicted                  // there are several live leaves
	flagStub                        // the state was dropped, and the payload is a witness summary
	flagWide                        // the payload is not a whole state
	flagDeparted                    // entries only: the channel is not in the audience
	flagAttachments                 // a leaf may have attachments; always set for a wide document
	flagRewritten                   // headers only: the record key was set twice, which rules out SingleDelete
	flagReassigned                  // the channel history grew after this node first stored the document
	flagHidden                      // the document has left the subscription, but is not yet safe to drop
	flagPulledOnly                  // every edit came from an upstream; set only under a subscription
	flagReplicated                  // stubs only: two hubs held the witness summary
	flagAmbiguousWinner             // see revtree.State.HasAmbiguousWinner

	// localFlags cannot be derived from the state, so the record stores them.
	localFlags = flagReassigned | flagHidden | flagPulledOnly | flagReplicated
)

func appendField[T string | []byte](dst []byte, field T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// A decoder consumes data from the front. After the first malformed value it returns zeros.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) readBytes(length uint64) []byte {
	if length > uint64(len(d.data)) {
		d.data, d.failed = nil, true
		return nil
	}
	value := d.data[:length:length]
	d.data = d.data[length:]
	return value
}

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.data, d.failed = nil, true
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *decoder) readField() []byte { return d.readBytes(d.readUvarint()) }

func (d *decoder) readUint32() uint32 {
	if value := d.readBytes(4); !d.failed {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

func (d *decoder) readUint64() uint64 {
	if value := d.readBytes(8); !d.failed {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

func (d *decoder) getError(subject string) error {
	if d.failed {
		return fmt.Errorf("%w: truncated %s", ErrCorruption, subject)
	}
	return nil
}

// A channelList is an encoded, sorted channel history in which the audience is marked.
type channelList []byte

// encodeChannelList requires audience to be a subset of history, and both to be sorted.
func encodeChannelList(history, audience []string) channelList {
	size := 0
	for _, name := range history {
		size += len(name) + 2
	}
	list := make([]byte, 0, size)
	for _, name := range history {
		tag := uint64(len(name)) << 1
		if len(audience) > 0 && audience[0] == name {
			tag, audience = tag|1, audience[1:]
		}
		list = append(binary.AppendUvarint(list, tag), name...)
	}
	return list
}

// all yields each channel of the history, and whether it is in the audience.
func (l channelList) all() iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for d := (decoder{data: l}); len(d.data) > 0; {
			tag := d.readUvarint()
			if name := d.readBytes(tag >> 1); d.failed || !yield(name, tag&1 != 0) {
				return
			}
		}
	}
}

func (l channelList) getHistory() []string {
	var history []string
	for name := range l.all() {
		history = append(history, string(name))
	}
	return history
}

// computePartition hashes the audience, so that documents with the same readers are adjacent.
func (l channelList) computePartition() uint32 {
	var hash uint64
	for name, inAudience := range l.all() {
		if inAudience {
			hash = xxh3.HashSeed(name, hash)
		}
	}
	return uint32(hash)
}

// A channelSet is a set of channel names. The nil set matches every document, even one without channels.
type channelSet map[string]struct{}

func newChannelSet(names []string, everything bool) channelSet {
	if everything {
		return nil
	}
	set := make(channelSet, len(names))
	for _, name := range names {
		set[name] = struct{}{}
	}
	return set
}

func (s channelSet) contains(name []byte) bool {
	_, found := s[string(name)]
	return found || s == nil
}

func (s channelSet) meetsAudience(list channelList) bool { return s == nil || s.meets(list, true) }
func (s channelSet) meetsHistory(list channelList) bool  { return s == nil || s.meets(list, false) }

func (s channelSet) meets(list channelList, audienceOnly bool) bool {
	for name, inAudience := range list.all() {
		if (inAudience || !audienceOnly) && s.contains(name) {
			return true
		}
	}
	return false
}

func (s channelSet) intersect(other channelSet) channelSet {
	if s == nil {
		return other
	}
	result := make(channelSet)
	for name := range s {
		if other.contains([]byte(name)) {
			result[name] = struct{}{}
		}
	}
	return result
}

// unionChannels returns the sorted union of first and second. first must be sorted and distinct.
func unionChannels(first, second []string) []string {
	if len(second) == 0 {
		return first
	}
	union := slices.Concat(first, second)
	slices.Sort(union)
	return slices.Compact(union)
}

// A header is what the indexes know about a document. The zero value is an absent document.
type header struct {
	sequence  uint64
	flags     uint64
	digest    revtree.Digest
	partition uint32
	leafCount uint64
	winner    []byte // encoded revision id; empty for a stub
	channels  channelList
	// payload is that of the record, possibly decompressed. Only a header from the documentCache has it.
	payload []byte
}

func (h *header) exists() bool { return h.sequence != 0 }
func (h *header) isStub() bool { return h.flags&flagStub != 0 }

// isHeld reports whether the document has a state.
func (h *header) isHeld() bool { return h.exists() && !h.isStub() }

func (h *header) isHidden() bool  { return h.flags&flagHidden != 0 }
func (h *header) isVisible() bool { return h.isHeld() && !h.isHidden() }

// addLocalFlags adds the localFlags among flags. A hidden document is not listed as a conflict.
func (h *header) addLocalFlags(flags uint64) {
	if h.flags |= flags & localFlags; h.isHidden() {
		h.flags &^= flagConflicted
	}
}

// appendFields appends the part that pointers and entries share.
func (h *header) appendFields(dst []byte, flags uint64, channels channelList) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(h.digest))
	dst = appendField(dst, h.winner)
	dst = binary.AppendUvarint(dst, flags)
	dst = binary.AppendUvarint(dst, h.leafCount)
	dst = binary.LittleEndian.AppendUint32(dst, h.partition)
	return appendField(dst, []byte(channels))
}

func (h *header) readFields(d *decoder) {
	h.digest = revtree.Digest(d.readUint64())
	h.winner = d.readField()
	h.flags = d.readUvarint()
	h.leafCount = d.readUvarint()
	h.partition = d.readUint32()
	h.channels = d.readField()
}

// beginPointer appends a pointer without its last field, the sequence.
func (h *header) beginPointer(dst []byte) []byte { return h.appendFields(dst, h.flags, h.channels) }

func (h *header) appendPointer(dst []byte) []byte {
	return binary.AppendUvarint(h.beginPointer(dst), h.sequence)
}

func (h *header) readPointer(d *decoder) {
	h.readFields(d)
	h.sequence = d.readUvarint()
}

// decodePointer returns a header that aliases value.
func decodePointer(value []byte) (header, error) {
	var h header
	d := decoder{data: value}
	h.readPointer(&d)
	return h, d.getError("document pointer")
}

// maxEntryChannelBytes bounds the channels in an entry. Otherwise the entries of a document would
// grow with the square of its channel history.
const maxEntryChannelBytes = 512

// appendEntry appends the value of a channel key. Only a departed entry lists the channels:
// a scan of several channels needs them to tell whether the document is still in another one.
// If the list is too long, the scan reads it from the pointer.
func (h *header) appendEntry(dst []byte, id string, origin uint64, inAudience bool) []byte {
	flags := h.flags &^ flagRewritten
	switch {
	case inAudience:
		dst = h.appendFields(dst, flags, nil)
	case len(h.channels) > maxEntryChannelBytes:
		dst = h.appendFields(dst, flags|flagDeparted, nil)
	default:
		dst = h.appendFields(dst, flags|flagDeparted, h.channels)
	}
	return append(binary.AppendUvarint(dst, origin), id...)
}

// decodeEntry returns results that alias value.
func decodeEntry(key, value []byte) (h header, id []byte, origin uint64, err error) {
	d := decoder{data: value}
	h.sequence = decodeKeySequence(key)
	h.readFields(&d)
	origin = d.readUvarint()
	return h, d.data, origin, d.getError("feed entry")
}

// fillEntry sets every field of entry except ID and Origin.
func (h *header) fillEntry(entry *Entry, decodeWinner bool) error {
	entry.Sequence, entry.Digest, entry.Partition = h.sequence, h.digest, uint64(h.partition)
	entry.LeafCount = int(h.leafCount)
	entry.Deleted = h.flags&flagDeleted != 0
	entry.Departed = h.flags&(flagDeparted|flagStub|flagHidden) != 0
	entry.HasAmbiguousWinner = h.flags&flagAmbiguousWinner != 0
	entry.Dropped = !h.isVisible()
	if !decodeWinner || entry.Dropped {
		return nil
	}
	var err error
	if entry.Winner, _, err = revtree.DecodeRevisionID(h.winner); err != nil {
		return fmt.Errorf("%w: winner at sequence %d: %w", ErrCorruption, h.sequence, err)
	}
	return nil
}

// A record holds everything about one document: all other keys of the document derive from it.
type record struct {
	id       []byte
	flags    uint64
	channels channelList
	// digest is stored only for a wide document, whose parts the checksum does not cover.
	digest  revtree.Digest
	payload []byte
}

const checksumLength = 4

// beginRecord appends a record without its payload. Append the payload, then call sealChecksum.
func beginRecord(dst []byte, id string, h *header) []byte {
	dst = appendField(append(dst, 0, 0, 0, 0), id)
	dst = binary.AppendUvarint(dst, h.flags&(flagStub|flagWide|localFlags))
	dst = appendField(dst, []byte(h.channels))
	if h.flags&flagWide != 0 {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(h.digest))
	}
	return dst
}

// sealChecksum stores the checksum of value[checksumLength:] in value[:checksumLength].
func sealChecksum(value []byte) {
	binary.LittleEndian.PutUint32(value, uint32(xxh3.Hash(value[checksumLength:])))
}

// verifyChecksum returns the content of a value sealed by sealChecksum.
func verifyChecksum(value []byte) ([]byte, error) {
	d := decoder{data: value}
	expected := d.readUint32()
	if actual := uint32(xxh3.Hash(d.data)); actual != expected {
		return nil, fmt.Errorf("%w: checksum %08x, expected %08x", ErrCorruption, actual, expected)
	}
	return d.data, nil
}

// decodeRecord verifies the checksum and returns a record that aliases value.
func decodeRecord(value []byte) (record, error) {
	content, err := verifyChecksum(value)
	if err != nil {
		return record{}, err
	}
	d := decoder{data: content}
	r := record{id: d.readField(), flags: d.readUvarint(), channels: d.readField()}
	if r.flags&flagWide != 0 {
		r.digest = revtree.Digest(d.readUint64())
	}
	r.payload = d.data
	return r, d.getError("record")
}

// counters are the totals of a database. Every commit that assigns a sequence stores them.
type counters struct{ sequence, live, deleted, conflicted uint64 }

// add counts the document h. delta is 1 or -1.
func (c *counters) add(h *header, delta int64) {
	switch {
	case !h.isVisible():
	case h.flags&flagDeleted != 0:
		c.deleted += uint64(delta)
	case h.flags&flagConflicted != 0:
		c.conflicted += uint64(delta)
		c.live += uint64(delta)
	default:
		c.live += uint64(delta)
	}
}

func (c *counters) appendTo(dst []byte) []byte {
	for _, value := range [...]uint64{c.sequence, c.live, c.deleted, c.conflicted} {
		dst = binary.AppendUvarint(dst, value)
	}
	return dst
}

func decodeCounters(value []byte) (counters, error) {
	d := decoder{data: value}
	c := counters{d.readUvarint(), d.readUvarint(), d.readUvarint(), d.readUvarint()}
	return c, d.getError("database counters")
}
