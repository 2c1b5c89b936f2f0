// Package revhistory records how each revision of a document replaced an earlier one, finds the common ancestor of
// conflicting leaves from those records, and decides which leaves merge. It performs no I/O.
//
// Records may be missing or wrong. Every uncertainty keeps the conflict.
package revhistory

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/binread"
	"github.com/portmere/coppice/internal/delta"
	"github.com/portmere/coppice/internal/document"
	"github.com/portmere/coppice/internal/fieldmerge"
	"github.com/portmere/coppice/internal/revtree"
)

// ErrInvalidRecord reports bytes that are not a Record.
var ErrInvalidRecord = errors.New("invalid history record")

// A Record describes a leaf that a commit added, or one that it replaced, or both.
type Record struct {
	// Path has the leaf and its ancestors, newest first, down to the first one that was already known.
	Path []revtree.RevisionID
	// Replaced is zero, or a leaf that the commit discarded. It is usually an ancestor of Path[0], but need not be.
	Replaced revtree.RevisionID
	// ReverseDelta turns the snapshot of Path[0] into that of Replaced, whose hash is Checksum.
	ReverseDelta []byte
	Checksum     uint64
	// TombstoneHash is nonzero if Replaced was the only live leaf, beside unmarked tombstones with this hash.
	TombstoneHash uint64
	// IsUnverified marks the record of a device. What it rebuilds counts only if its hash is the id Replaced.
	IsUnverified bool
	Provenance
}

// ComputeKey identifies the records of one change, whichever node wrote them.
func (r *Record) ComputeKey() uint64 {
	return xxh3.Hash(revtree.AppendRevisionID(revtree.AppendRevisionID(nil, r.Path[0]), r.Replaced))
}

// DropDelta leaves only the path and the provenance of r.
func (r *Record) DropDelta() {
	*r = Record{Path: r.Path, IsUnverified: r.IsUnverified, Provenance: r.Provenance}
}

// AssignToDevice replaces what r claims by what the first server knows: the device's credential and the time of arrival.
func (r *Record) AssignToDevice(name string, receivedAtMillis int64) {
	r.IsUnverified, r.Provenance = true, Provenance{UploadedBy: name, TimeMillis: r.TimeMillis, ReceivedAtMillis: receivedAtMillis}
	if r.TimeMillis != 0 {
		r.Author = name
	}
}

// Absorb completes r with other, which has the same key, and reports whether r has changed. A known author is final.
func (r *Record) Absorb(other *Record) (isChanged bool) {
	if r.IsUnverified && !other.IsUnverified {
		r.IsUnverified, r.ReverseDelta, r.Checksum, isChanged = false, other.ReverseDelta, other.Checksum, true
	}
	// A server knows no parent that the writer's revs_limit has pruned.
	if len(other.Path) > len(r.Path) && slices.Equal(other.Path[:len(r.Path)], r.Path) {
		r.Path, isChanged = other.Path, true
	}
	if other.outranks(r.Provenance) {
		r.Provenance, isChanged = other.Provenance, true
	}
	if r.TombstoneHash == 0 && other.TombstoneHash != 0 {
		r.TombstoneHash, isChanged = other.TombstoneHash, true
	}
	return isChanged
}

// Provenance tells who wrote a revision, and when. A zero field is unknown.
type Provenance struct {
	Author, UploadedBy string
	// TimeMillis is the writer's claim, and ReceivedAtMillis the clock of the first server, since the Unix epoch.
	TimeMillis, ReceivedAtMillis int64
}

// outranks prefers the writer's own provenance to that of a server which received the leaf, and that to none.
func (p Provenance) outranks(other Provenance) bool {
	return p != Provenance{} && other == Provenance{} || p.TimeMillis != 0 && other.TimeMillis == 0
}

// AppendRecord appends the encoding of r, whose Path must be non-empty and of consecutive generations.
func AppendRecord(dst []byte, r *Record) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(r.Path)))
	for _, id := range r.Path {
		dst = revtree.AppendRevisionID(dst, id)
	}
	var flags byte
	if r.Replaced == r.Path[len(r.Path)-1] {
		flags |= flagReplacesPathEnd
	}
	if r.TombstoneHash != 0 {
		flags |= flagHasTombstoneHash
	}
	if r.IsUnverified {
		flags |= flagUnverified
	}
	dst = append(dst, flags)
	if flags&flagReplacesPathEnd == 0 {
		dst = revtree.AppendRevisionID(dst, r.Replaced)
	}
	if !r.Replaced.IsZero() {
		dst = binary.LittleEndian.AppendUint64(appendField(dst, r.ReverseDelta), r.Checksum)
	}
	if r.TombstoneHash != 0 {
		dst = binary.LittleEndian.AppendUint64(dst, r.TombstoneHash)
	}
	dst = appendField(appendField(dst, r.Author), r.UploadedBy)
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.TimeMillis)), uint64(r.ReceivedAtMillis))
}

const (
	flagReplacesPathEnd = 1 << iota
	flagHasTombstoneHash
	flagUnverified
	knownFlags = flagReplacesPathEnd | flagHasTombstoneHash | flagUnverified
)

func appendField[Bytes string | []byte](dst []byte, field Bytes) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

// DecodeRecord is the inverse of AppendRecord. The result aliases data.
func DecodeRecord(data []byte) (Record, error) {
	var r Record
	d := binread.Decoder{Data: data}
	for index := range d.ReadCount(min(revtree.MaxPathLength, len(data))) {
		id := readRevisionID(&d)
		if id.IsZero() || index > 0 && id.Generation()+1 != r.Path[index-1].Generation() {
			return Record{}, fmt.Errorf("%w: path[%d] is missing or has the wrong generation", ErrInvalidRecord, index)
		}
		r.Path = append(r.Path, id)
	}
	flags := d.ReadUint8()
	if len(r.Path) == 0 || flags&^knownFlags != 0 {
		return Record{}, fmt.Errorf("%w: path of %d ids, flags %#x", ErrInvalidRecord, len(r.Path), flags)
	}
	if r.Replaced = r.Path[len(r.Path)-1]; flags&flagReplacesPathEnd == 0 {
		r.Replaced = readRevisionID(&d)
	}
	if !r.Replaced.IsZero() {
		r.ReverseDelta, r.Checksum = d.ReadField(), d.ReadUint64()
	}
	if flags&flagHasTombstoneHash != 0 {
		r.TombstoneHash = d.ReadUint64()
	}
	r.IsUnverified = flags&flagUnverified != 0
	r.Provenance = Provenance{string(d.ReadField()), string(d.ReadField()), int64(d.ReadUvarint()), int64(d.ReadUvarint())}
	if !d.IsConsumed() {
		return Record{}, fmt.Errorf("%w: %d bytes are truncated or have a suffix", ErrInvalidRecord, len(data))
	}
	return r, nil
}

func readRevisionID(d *binread.Decoder) revtree.RevisionID {
	id, rest, err := revtree.DecodeRevisionID(d.Data)
	if d.Data = rest; err != nil {
		d.Fail()
		return revtree.RevisionID{}
	}
	return id
}

// A snapshot encodes the content of a revision identically on every node: the attachments without their local
// fields, then the canonical body. A stock peer may reorder the members, so stored bytes would not do.
func buildSnapshot(leaf *revtree.Leaf) []byte {
	snapshot := binary.AppendUvarint(make([]byte, 0, 1+len(leaf.Body)), uint64(len(leaf.Attachments)))
	for _, attachment := range leaf.Attachments {
		snapshot = appendField(appendField(snapshot, attachment.Name), attachment.ContentType)
		snapshot = append(binary.AppendUvarint(snapshot, uint64(attachment.Length)), attachment.SHA256[:]...)
	}
	return document.AppendCanonical(snapshot, leaf.Body)
}

// decodeSnapshot validates snapshot, which a peer's record may have produced. The result aliases it.
func decodeSnapshot(snapshot []byte) (content fieldmerge.Content, channels []string, ok bool) {
	d := binread.Decoder{Data: snapshot}
	for range d.ReadCount(min(revtree.MaxAttachments, len(snapshot))) {
		attachment := revtree.Attachment{Name: string(d.ReadField()), ContentType: string(d.ReadField()), Length: int64(d.ReadUvarint())}
		copy(attachment.SHA256[:], d.ReadBytes(uint64(len(attachment.SHA256))))
		content.Attachments = append(content.Attachments, attachment)
	}
	content.Body = d.Data
	channels, err := document.ValidateBody(content.Body)
	return content, channels, err == nil
}

// setReplaced makes r rebuild replaced from the snapshot of r.Path[0].
func (r *Record) setReplaced(replaced *revtree.Leaf, currentSnapshot []byte) {
	snapshot := buildSnapshot(replaced)
	r.Replaced, r.Checksum = replaced.ID, xxh3.Hash(snapshot)
	r.ReverseDelta = new(delta.Stamper).AppendReverse(nil, currentSnapshot, snapshot)
}

// rebuildReplaced returns the snapshot of r.Replaced, or nil if r does not fit currentSnapshot.
func (r *Record) rebuildReplaced(currentSnapshot []byte) []byte {
	if snapshot := delta.ApplyReverse(currentSnapshot, r.ReverseDelta); xxh3.Hash(snapshot) == r.Checksum {
		return snapshot
	}
	return nil
}
