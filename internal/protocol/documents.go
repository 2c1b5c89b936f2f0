package protocol

import "github.com/portmere/coppice/internal/revtree"

// DocumentKind tells what a Document holds.
type DocumentKind = uint64

// The kinds of Document.
const (
	// KindTransfer: Data is a revtree transfer.
	KindTransfer DocumentKind = iota
	// KindRemoval: the document has left the receiver's channels.
	KindRemoval
	// KindAbsent: the sender has nothing that the receiver lacks and may read.
	KindAbsent
	// KindFailure: the sender cannot read the document, and Data is the reason.
	KindFailure
	_ // This value is reserved.
	// KindOversized: the reply has about Length bytes, and must be fetched.
	KindOversized
	// kindUnuploadedTransfer encodes KindTransfer with UnuploadedBlobs.
	kindUnuploadedTransfer
)

// maxUnuploadedBlobs only bounds the decoder. A frame has room for fewer.
const maxUnuploadedBlobs = 1 << 22

// Document is the reply to one RequestItem.
type Document struct {
	// ID is set only in an unsolicited message.
	ID   string
	Kind DocumentKind
	Data []byte
	// UnuploadedBlobs, with KindTransfer, has the SHA-256 of each attachment that no hub is known to hold. It needs CapabilityVersion6.
	UnuploadedBlobs [][32]byte
	// Length belongs to KindOversized.
	Length uint64

	// The remaining fields belong to KindRemoval.
	VersionVector revtree.VersionVector
	Channels      []string
	// Confirmed permits a drop, and Replicated adds that two hubs hold VersionVector.
	Confirmed, Replicated bool
	// Discarded tells that VersionVector covers states that the sender has discarded, and that the requester has one of their edits.
	Discarded bool
	// KeptVersionVector, with Discarded and CapabilityVersion6, is that of the state which the sender has now.
	KeptVersionVector revtree.VersionVector
	// RequestsFingerprints, IsDisplaced and IsUnverified are those of store.Removal.
	RequestsFingerprints, IsDisplaced, IsUnverified bool
	// Sequence is that of the change which the removal reports, or 0. It shares an integer with the flags, whose unknown bits every version ignores.
	Sequence uint64
}

const removalSequenceShift = 8

// Documents carries replies, or offline edits that the client sends before any offer.
type Documents struct {
	Unsolicited bool
	Documents   []Document
}

func (m *Documents) transcode(c *codec) {
	c.transcodeFlags(&m.Unsolicited)
	transcodeList(c, &m.Documents, MaxPageOffers, func(c *codec, document *Document) {
		if m.Unsolicited {
			c.transcodeText(&document.ID)
		}
		kind := document.Kind
		if len(document.UnuploadedBlobs) > 0 {
			kind = kindUnuploadedTransfer
		}
		if c.transcodeVarint(&kind); c.decoding && kind != kindUnuploadedTransfer {
			document.Kind = kind
		}
		switch kind {
		case kindUnuploadedTransfer:
			c.transcodeBytes(&document.Data)
			transcodeList(c, &document.UnuploadedBlobs, maxUnuploadedBlobs, func(c *codec, sha *[32]byte) { c.transcodeArray(sha[:]) })
		case KindTransfer, KindFailure:
			c.transcodeBytes(&document.Data)
		case KindRemoval:
			transcodeWith(c, &document.VersionVector, revtree.AppendVersionVector, revtree.DecodeVersionVector)
			c.transcodeChannels(&document.Channels)
			hasKept := len(document.KeptVersionVector) > 0
			bits := c.transcodeBits(document.Sequence<<removalSequenceShift, &document.Confirmed, &document.Replicated, &document.Discarded, &document.RequestsFingerprints, &hasKept,
				&document.IsDisplaced, &document.IsUnverified)
			if c.decoding {
				document.Sequence = bits >> removalSequenceShift
			}
			if hasKept {
				transcodeWith(c, &document.KeptVersionVector, revtree.AppendVersionVector, revtree.DecodeVersionVector)
			}
		case KindOversized:
			c.transcodeVarint(&document.Length)
		case KindAbsent:
		default:
			c.fail("unknown document kind %d", kind)
		}
	})
}
