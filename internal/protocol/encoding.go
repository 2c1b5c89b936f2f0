package protocol

import (
	"fmt"

	"github.com/portmere/coppice/internal/revtree"
)

// Limits on the number of elements in a message. They bound what decoding allocates.
const (
	MaxPageOffers       = 2048
	MaxChannels         = 16384
	MaxEpochs           = 64
	MaxBuckets          = 1 << 20
	MaxFetchRevisions   = 1 << 14
	MaxReportedSetAside = 256
	MaxStoredSetAside   = 4096

	maxTextBytes = 8192
)

type messageType byte

const (
	typeHello messageType = iota + 1
	typeSubscribe
	typeOffers
	typeRequest
	typeDocuments
	typeAcknowledgement
	typeFetch
	typeChunk
	typeHeartbeat
	typeClose
	typeAttestations
)

func newMessage(t messageType) (Message, error) {
	switch t {
	case typeHello:
		return new(Hello), nil
	case typeSubscribe:
		return new(Subscribe), nil
	case typeOffers:
		return new(Offers), nil
	case typeRequest:
		return new(Request), nil
	case typeDocuments:
		return new(Documents), nil
	case typeAcknowledgement:
		return new(Acknowledgement), nil
	case typeFetch:
		return new(Fetch), nil
	case typeChunk:
		return new(Chunk), nil
	case typeHeartbeat:
		return new(Heartbeat), nil
	case typeClose:
		return new(Close), nil
	case typeAttestations:
		return new(Attestations), nil
	}
	return nil, fmt.Errorf("%w: unknown message type %d", ErrMalformed, t)
}

func (*Hello) messageType() messageType           { return typeHello }
func (*Subscribe) messageType() messageType       { return typeSubscribe }
func (*Offers) messageType() messageType          { return typeOffers }
func (*Request) messageType() messageType         { return typeRequest }
func (*Documents) messageType() messageType       { return typeDocuments }
func (*Acknowledgement) messageType() messageType { return typeAcknowledgement }
func (*Fetch) messageType() messageType           { return typeFetch }
func (*Chunk) messageType() messageType           { return typeChunk }
func (*Heartbeat) messageType() messageType       { return typeHeartbeat }
func (*Close) messageType() messageType           { return typeClose }

func (m *Hello) transcode(c *codec) {
	version := uint64(Version)
	c.transcodeVarint(&version)
	if version != Version {
		c.fail("peer speaks protocol version %d, expected %d", version, Version)
	}
	c.transcodeText(&m.Name)
	c.transcodeText(&m.Role)
	c.transcodeFixed64(&m.ReplicaID)
	transcodeList(c, &m.Epochs, MaxEpochs, func(c *codec, epoch *Epoch) {
		c.transcodeFixed64(&epoch.ID)
		c.transcodeVarint(&epoch.FirstSequence)
	})
	c.transcodeVarint(&m.DocumentCount)
	c.transcodeVarint(&m.CodebookSlotCount)
	bits := c.transcodeBits(uint64(m.Capabilities)<<capabilityShift, &m.Sends, &m.Receives, &m.Continuous, &m.Peer, &m.Subscribed, &m.RolledBack)
	if c.decoding {
		m.Capabilities = Capabilities(bits >> capabilityShift)
	}
	c.transcodeChannels(&m.RequestedChannels)
	c.transcodeChannels(&m.SentChannels)
	c.transcodeChannels(&m.HeldChannels)
}

func transcodeCursor(c *codec, cursor *Cursor) {
	c.transcodeText(&cursor.Channel)
	c.transcodeVarint(&cursor.After)
}

func (m *Subscribe) transcode(c *codec) {
	transcodeList(c, &m.Cursors, MaxChannels, transcodeCursor)
	transcodeList(c, &m.Buckets, MaxBuckets, (*codec).transcodeFixed64)
}

// Identifiers compress better without the digests between them.
func (m *Offers) transcode(c *codec) {
	transcodeList(c, &m.Offers, MaxPageOffers, func(c *codec, offer *Offer) { c.transcodeText(&offer.ID) })
	c.useVerbatim(func() {
		for i := range m.Offers {
			c.transcodeFixed64(&m.Offers[i].Digest)
		}
	})
	c.transcodeVarint(&m.Through)
	c.transcodeVarint(&m.Horizon)
	c.transcodeFlags(&m.Complete)
}

func (m *Request) transcode(c *codec) {
	c.transcodeFlags(&m.ForPage)
	var previousIndex uint64
	transcodeList(c, &m.Items, MaxPageOffers, func(c *codec, item *RequestItem) {
		if m.ForPage {
			step := item.Index - previousIndex
			if c.transcodeVarint(&step); c.decoding {
				item.Index = previousIndex + step
			}
			previousIndex = item.Index
		} else {
			c.transcodeText(&item.ID)
		}
		c.transcodeBytes(&item.Basis)
	})
}

func transcodeSetAside(c *codec, entry *SetAside) {
	c.transcodeText(&entry.ID)
	c.transcodeText(&entry.Reason)
}

func (m *Acknowledgement) transcode(c *codec) {
	c.transcodeVarint(&m.PageCount)
	c.transcodeVarint(&m.Through)
	c.transcodeVarint(&m.ChangedCount)
	c.transcodeFlags(&m.Settled)
	transcodeList(c, &m.SetAside, MaxReportedSetAside, transcodeSetAside)
	c.transcodeVarint(&m.SetAsideCount)
}

func (m *Fetch) transcode(c *codec) {
	c.transcodeText(&m.ID)
	transcodeList(c, &m.Revisions, MaxFetchRevisions, func(c *codec, id *revtree.RevisionID) {
		transcodeWith(c, id, revtree.AppendRevisionID, revtree.DecodeRevisionID)
	})
	c.transcodeArray(m.SHA256[:])
	c.transcodeVarint(&m.Offset)
}

func (m *Chunk) transcode(c *codec) {
	c.transcodeBytes(&m.Data)
	transcodeList(c, &m.Bodies, MaxFetchRevisions, (*codec).transcodeBytes)
	c.transcodeFlags(&m.Last)
	c.transcodeText(&m.Failure)
}

func (m *Heartbeat) transcode(c *codec) { c.transcodeVarint(&m.IntervalSeconds) }

func (m *Close) transcode(c *codec) {
	c.transcodeVarint(&m.Code)
	c.transcodeText(&m.Reason)
}

func (m *Checkpoint) transcode(c *codec) {
	c.transcodeVarint(&m.Horizon)
	transcodeList(c, &m.Cursors, MaxChannels, transcodeCursor)
	transcodeList(c, &m.SetAside, MaxStoredSetAside, transcodeSetAside)
}

// Encode returns the stored form of the checkpoint.
func (m *Checkpoint) Encode() []byte {
	var c codec
	m.transcode(&c)
	return c.data
}

// DecodeCheckpoint is the inverse of Checkpoint.Encode.
func DecodeCheckpoint(data []byte) (*Checkpoint, error) {
	checkpoint := new(Checkpoint)
	return checkpoint, decode(data, nil, checkpoint.transcode)
}

func decode(data, verbatim []byte, transcode func(*codec)) error {
	c := codec{data: data, verbatim: verbatim, decoding: true}
	transcode(&c)
	if unreadCount := len(c.data) + len(c.verbatim); unreadCount > 0 {
		c.fail("%d bytes after the last field", unreadCount)
	}
	return c.err
}
