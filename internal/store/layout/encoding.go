package layout

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/store/kv"
)

// Flags of headers, entries and records.
const (
	FlagDeleted     = 1 << iota // the winner is a tombstone
	FlagConflicted              // see revtree.State.IsConflicted
	FlagEvicted                 // the state was dropped, and the payload is an evicted version
	FlagWide                    // the payload is not a whole state
	FlagDeparted                // entries only: the channel is not in the current channel set
	FlagAttachments             // a leaf may have attachments; always set for a wide document
	FlagRewritten               // headers only: the record key was set twice, which rules out SingleDelete
	flagRetired1
	FlagHidden          // the document has left the subscription, but is not yet safe to drop
	FlagPulledOnly      // every edit came from an upstream; set only on a tablet or under a subscription
	FlagReplicated      // eviction markers only: two hubs held the evicted version
	FlagAmbiguousWinner // see revtree.State.HasAmbiguousWinner
	flagRetired2
	flagRetired3
	FlagPathGap       // hubs only: another server may have fingerprints that this one lacks
	flagRoutingDigest // encoded pointers and entries only: Header.RoutingDigest follows the flags
	FlagUnanswered    // the routing state has requests that no server has answered

	// RetiredFlags are those that only earlier formats set.
	RetiredFlags = flagRetired1 | flagRetired2 | flagRetired3
	// localFlags cannot be derived from the state, so the record stores them.
	localFlags = FlagHidden | FlagPulledOnly | FlagReplicated | FlagPathGap | FlagUnanswered | RetiredFlags
)

func AppendField[T string | []byte](dst []byte, field T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// CheckDecoded returns kv.ErrCorruption if d has failed on subject.
func CheckDecoded(d *binread.Decoder, subject string) error {
	if d.HasFailed {
		return fmt.Errorf("%w: truncated %s", kv.ErrCorruption, subject)
	}
	return nil
}

// A ChannelList is an encoded, sorted channel history in which the current channel set is marked.
type ChannelList []byte

// EncodeChannelList requires currentChannels to be a subset of history, and both to be sorted.
func EncodeChannelList(history, currentChannels []string) ChannelList {
	size := 0
	for _, name := range history {
		size += len(name) + 2
	}
	list := make([]byte, 0, size)
	for _, name := range history {
		tag := uint64(len(name)) << 1
		if len(currentChannels) > 0 && currentChannels[0] == name {
			tag, currentChannels = tag|1, currentChannels[1:]
		}
		list = append(binary.AppendUvarint(list, tag), name...)
	}
	return list
}

// All yields each channel of the history, and whether it is in the current channel set.
func (l ChannelList) All() iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for d := (binread.Decoder{Data: l}); len(d.Data) > 0; {
			tag := d.ReadUvarint()
			if name := d.ReadBytes(tag >> 1); d.HasFailed || !yield(name, tag&1 != 0) {
				return
			}
		}
	}
}

func (l ChannelList) GetHistory() []string {
	var history []string
	for name := range l.All() {
		history = append(history, string(name))
	}
	return history
}

// GetCurrentChannels returns the current channel set.
func (l ChannelList) GetCurrentChannels() (channels []string) {
	for name, isCurrent := range l.All() {
		if isCurrent {
			channels = append(channels, string(name))
		}
	}
	return channels
}

// ComputeLocalityKey hashes the current channel set, so that documents with the same readers are adjacent.
func (l ChannelList) ComputeLocalityKey() uint32 {
	var hash uint64
	for name, isCurrent := range l.All() {
		if isCurrent {
			hash = xxh3.HashSeed(name, hash)
		}
	}
	return uint32(hash)
}

// A ChannelSet is a set of channel names. The nil set matches every document, even one without channels.
type ChannelSet map[string]struct{}

func NewChannelSet(names []string, everything bool) ChannelSet {
	if everything {
		return nil
	}
	set := make(ChannelSet, len(names))
	for _, name := range names {
		set[name] = struct{}{}
	}
	return set
}

func (s ChannelSet) Contains(name []byte) bool {
	_, found := s[string(name)]
	return found || s == nil
}

func (s ChannelSet) MeetsCurrentChannels(list ChannelList) bool {
	return s == nil || s.meets(list, true)
}
func (s ChannelSet) MeetsHistory(list ChannelList) bool { return s == nil || s.meets(list, false) }

func (s ChannelSet) meets(list ChannelList, currentOnly bool) bool {
	for name, isCurrent := range list.All() {
		if (isCurrent || !currentOnly) && s.Contains(name) {
			return true
		}
	}
	return false
}

func (s ChannelSet) Intersect(other ChannelSet) ChannelSet {
	if s == nil {
		return other
	}
	result := make(ChannelSet)
	for name := range s {
		if other.Contains([]byte(name)) {
			result[name] = struct{}{}
		}
	}
	return result
}

// A Header is what the indexes know about a document. The zero value is an absent document.
type Header struct {
	Sequence uint64
	Flags    uint64
	Digest   revtree.Digest
	// RoutingDigest is the part of Digest that release 0.4.0 lacks.
	RoutingDigest revtree.Digest
	LocalityKey   uint32
	LeafCount     uint64
	Winner        []byte // encoded revision id; empty for an eviction marker
	Channels      ChannelList
	// Payload is that of the record, possibly decompressed. Only a header from the documentCache has it.
	Payload []byte
}

func (h *Header) Exists() bool    { return h.Sequence != 0 }
func (h *Header) IsEvicted() bool { return h.Flags&FlagEvicted != 0 }

// IsHeld reports whether the document has a state.
func (h *Header) IsHeld() bool { return h.Exists() && !h.IsEvicted() }

func (h *Header) IsHidden() bool  { return h.Flags&FlagHidden != 0 }
func (h *Header) IsVisible() bool { return h.IsHeld() && !h.IsHidden() }

// AddLocalFlags adds the localFlags among flags. A hidden document is not listed as a conflict.
func (h *Header) AddLocalFlags(flags uint64) {
	h.Flags |= flags & localFlags
	if h.IsHidden() {
		h.Flags &^= FlagConflicted
	}
}

// appendFields appends the part that pointers and entries share.
func (h *Header) appendFields(dst []byte, flags uint64, channels ChannelList) []byte {
	dst = binary.LittleEndian.AppendUint64(dst, uint64(h.Digest))
	dst = AppendField(dst, h.Winner)
	if h.RoutingDigest == 0 {
		dst = binary.AppendUvarint(dst, flags)
	} else {
		dst = binary.LittleEndian.AppendUint64(binary.AppendUvarint(dst, flags|flagRoutingDigest), uint64(h.RoutingDigest))
	}
	dst = binary.AppendUvarint(dst, h.LeafCount)
	dst = binary.LittleEndian.AppendUint32(dst, h.LocalityKey)
	return AppendField(dst, []byte(channels))
}

func (h *Header) readFields(d *binread.Decoder) {
	h.Digest = revtree.Digest(d.ReadUint64())
	h.Winner = d.ReadField()
	h.Flags, h.RoutingDigest = d.ReadUvarint(), 0
	if h.Flags&flagRoutingDigest != 0 {
		h.Flags, h.RoutingDigest = h.Flags&^flagRoutingDigest, revtree.Digest(d.ReadUint64())
	}
	h.LeafCount = d.ReadUvarint()
	h.LocalityKey = d.ReadUint32()
	h.Channels = d.ReadField()
}

// BeginPointer appends a pointer without its last field, the sequence.
func (h *Header) BeginPointer(dst []byte) []byte { return h.appendFields(dst, h.Flags, h.Channels) }

func (h *Header) AppendPointer(dst []byte) []byte {
	return binary.AppendUvarint(h.BeginPointer(dst), h.Sequence)
}

func (h *Header) ReadPointer(d *binread.Decoder) {
	h.readFields(d)
	h.Sequence = d.ReadUvarint()
}

// DecodePointer returns a header that aliases value.
func DecodePointer(value []byte) (Header, error) {
	var h Header
	d := binread.Decoder{Data: value}
	h.ReadPointer(&d)
	return h, CheckDecoded(&d, "document pointer")
}

// MaxEntryChannelBytes bounds the channels in an entry. Otherwise the entries of a document would
// grow with the square of its channel history.
const MaxEntryChannelBytes = 512

// AppendEntry appends the value of a channel key. Only a departed entry lists the channels:
// a scan of several channels needs them to tell whether the document is still in another one.
// If the list is too long, the scan reads it from the pointer.
func (h *Header) AppendEntry(dst []byte, id string, origin uint64, isCurrent bool) []byte {
	flags := h.Flags &^ FlagRewritten
	switch {
	case isCurrent:
		dst = h.appendFields(dst, flags, nil)
	case len(h.Channels) > MaxEntryChannelBytes:
		dst = h.appendFields(dst, flags|FlagDeparted, nil)
	default:
		dst = h.appendFields(dst, flags|FlagDeparted, h.Channels)
	}
	return append(binary.AppendUvarint(dst, origin), id...)
}

// DecodeEntry returns results that alias value.
func DecodeEntry(key, value []byte) (h Header, id []byte, origin uint64, err error) {
	d := binread.Decoder{Data: value}
	h.Sequence = DecodeKeySequence(key)
	h.readFields(&d)
	origin = d.ReadUvarint()
	return h, d.Data, origin, CheckDecoded(&d, "feed entry")
}

// A Record holds everything about one document: all other keys of the document derive from it.
type Record struct {
	ID       []byte
	Flags    uint64
	Channels ChannelList
	// Digest is stored only for a wide document, whose parts the checksum does not cover.
	Digest  revtree.Digest
	Payload []byte
}

const ChecksumLength = 4

// BeginRecord appends a record without its payload. Append the payload, then call SealChecksum.
func BeginRecord(dst []byte, id string, h *Header) []byte {
	dst = AppendField(append(dst, 0, 0, 0, 0), id)
	dst = binary.AppendUvarint(dst, h.Flags&(FlagEvicted|FlagWide|localFlags))
	dst = AppendField(dst, []byte(h.Channels))
	if h.Flags&FlagWide != 0 {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(h.Digest))
	}
	return dst
}

// SealChecksum stores the checksum of value[ChecksumLength:] in value[:ChecksumLength].
func SealChecksum(value []byte) {
	binary.LittleEndian.PutUint32(value, uint32(xxh3.Hash(value[ChecksumLength:])))
}

// VerifyChecksum returns the content of a value sealed by SealChecksum.
func VerifyChecksum(value []byte) ([]byte, error) {
	d := binread.Decoder{Data: value}
	expected := d.ReadUint32()
	if actual := uint32(xxh3.Hash(d.Data)); actual != expected {
		return nil, fmt.Errorf("%w: checksum %08x, expected %08x", kv.ErrCorruption, actual, expected)
	}
	return d.Data, nil
}

// DecodeRecord verifies the checksum and returns a record that aliases value.
func DecodeRecord(value []byte) (Record, error) {
	content, err := VerifyChecksum(value)
	if err != nil {
		return Record{}, err
	}
	d := binread.Decoder{Data: content}
	r := Record{ID: d.ReadField(), Flags: d.ReadUvarint(), Channels: d.ReadField()}
	if r.Flags&FlagWide != 0 {
		r.Digest = revtree.Digest(d.ReadUint64())
	}
	r.Payload = d.Data
	return r, CheckDecoded(&d, "record")
}

// Counters are the totals of a database. Every commit that assigns a sequence stores them.
type Counters struct{ Sequence, Live, Deleted, Conflicted uint64 }

// Add counts the document h. delta is 1 or -1.
func (c *Counters) Add(h *Header, delta int64) {
	switch {
	case !h.IsVisible():
	case h.Flags&FlagDeleted != 0:
		c.Deleted += uint64(delta)
	case h.Flags&FlagConflicted != 0:
		c.Conflicted += uint64(delta)
		c.Live += uint64(delta)
	default:
		c.Live += uint64(delta)
	}
}

func (c *Counters) AppendTo(dst []byte) []byte {
	for _, value := range [...]uint64{c.Sequence, c.Live, c.Deleted, c.Conflicted} {
		dst = binary.AppendUvarint(dst, value)
	}
	return dst
}

func DecodeCounters(value []byte) (Counters, error) {
	d := binread.Decoder{Data: value}
	c := Counters{d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()}
	return c, CheckDecoded(&d, "database counters")
}

func (h *Header) IsOutside(subscription ChannelSet) bool {
	return h.IsHeld() && !subscription.MeetsCurrentChannels(h.Channels)
}
