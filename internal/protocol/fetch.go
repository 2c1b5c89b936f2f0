package protocol

import "github.com/portmere/coppice/internal/revtree"

// StreamCount bounds the stream number of a Fetch. Stream 0 occurs only in the handshake and inside staged transfers.
const StreamCount = 8

// Fetch asks for content from Offset on: the bodies of Revisions if there are any, else the
// document's state if IsState is set, else the attachment with the given SHA256. Replies keep the
// order of fetches within each Stream.
//
// Bodies and states are sent as a staged transfer: a sequence of frames that stays the
// same while the document changes. SHA256 then names the staged transfer to continue, if any.
type Fetch struct {
	ID        string
	Revisions []revtree.RevisionID
	SHA256    [32]byte
	Offset    uint64

	Stream  uint64
	IsState bool
	// HaveSet is the receiver's have set or, with HaveSetRange, a part of it.
	HaveSet      []byte
	HaveSetRange *ContentRange
	// SoughtLength, unless 0, is the length of an attachment that a server has lost.
	SoughtLength uint64
	// IsOptional lets the sender answer that a hub holds the attachment, instead of sending it.
	IsOptional bool
	// IsCancellation asks for nothing. It ends the reply to the oldest unanswered Fetch of Stream with this ID
	// and SHA256, if any, with a Failure. It needs CapabilityVersion6.
	IsCancellation bool
}

// ContentRange locates bytes in content that travels in several messages.
type ContentRange struct {
	SHA256         [32]byte
	Length, Offset uint64
}

// Chunk is part of the reply to a Fetch: bytes of an attachment or a staged transfer or, inside a staged transfer, the
// bodies of the next revisions, where an empty body means that the revision is no longer a leaf.
type Chunk struct {
	Data   []byte
	Bodies [][]byte
	Last   bool
	// Failure, if not empty, ends the reply early.
	Failure     string
	FailureCode ReasonCode

	Stream uint64
	// StagedTransfer is set in the first chunk of a staged transfer. IsRetained tells that an earlier Fetch
	// took it, so that the document may have changed since.
	StagedTransfer *ContentRange
	IsRetained     bool
	// NeedsHaveSet asks for the same Fetch with the have set from HaveSetOffset on.
	NeedsHaveSet  bool
	HaveSetOffset uint64

	buffer *Buffer // set by ReadMessage
}

func (m *Fetch) messageType() messageType {
	if m.Stream != 0 {
		return typeStreamFetch
	}
	return typeFetch
}

func (*Chunk) messageType() messageType { return typeChunk }

func (m *Fetch) transcode(c *codec) {
	c.transcodeText(&m.ID)
	transcodeList(c, &m.Revisions, MaxFetchRevisions, func(c *codec, id *revtree.RevisionID) {
		transcodeWith(c, id, revtree.AppendRevisionID, revtree.DecodeRevisionID)
	})
	c.transcodeArray(m.SHA256[:])
	c.transcodeVarint(&m.Offset)
	if m.Stream == 0 {
		return
	}
	transcodeStream(c, &m.Stream)
	hasRange, hasSoughtLength := m.HaveSetRange != nil, m.SoughtLength != 0
	c.transcodeFlags(&m.IsState, &hasRange, &hasSoughtLength, &m.IsOptional, &m.IsCancellation)
	if hasSoughtLength {
		c.transcodeVarint(&m.SoughtLength)
	}
	c.transcodeBytes(&m.HaveSet)
	transcodeOptional(c, &m.HaveSetRange, hasRange, transcodeContentRange)
}

func (m *Chunk) transcode(c *codec) {
	c.transcodeBytes(&m.Data)
	transcodeList(c, &m.Bodies, MaxFetchRevisions, (*codec).transcodeBytes)
	hasStream, hasStagedTransfer := m.Stream != 0, m.StagedTransfer != nil
	c.transcodeFlags(&m.Last, &hasStream, &hasStagedTransfer, &m.IsRetained, &m.NeedsHaveSet)
	c.transcodeReason(&m.FailureCode, &m.Failure)
	if hasStream {
		transcodeStream(c, &m.Stream)
	}
	transcodeOptional(c, &m.StagedTransfer, hasStagedTransfer, transcodeContentRange)
	if m.NeedsHaveSet {
		c.transcodeVarint(&m.HaveSetOffset)
	}
}

func transcodeStream(c *codec, stream *uint64) {
	c.transcodeVarint(stream)
	if *stream == 0 || *stream >= StreamCount {
		c.fail("stream %d, expected 1 to %d", *stream, StreamCount-1)
	}
}

func transcodeContentRange(c *codec, content *ContentRange) {
	c.transcodeArray(content.SHA256[:])
	c.transcodeVarint(&content.Length)
	c.transcodeVarint(&content.Offset)
	if c.decoding && (content.Offset > content.Length || content.Length > MaxMessageBytes+MaxControlBytes) {
		c.fail("offset %d in content of %d bytes", content.Offset, content.Length)
	}
}

// transcodeOptional handles a field whose presence an earlier flag has announced.
func transcodeOptional[T any](c *codec, field **T, isPresent bool, transcode func(*codec, *T)) {
	if !isPresent {
		return
	}
	if c.decoding {
		*field = new(T)
	}
	transcode(c, *field)
}
