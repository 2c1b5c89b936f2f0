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
	c.varint(&version)
	if version != Version {
		c.fail("peer speaks protocol version %d, expected %d", version, Version)
	}
	c.text(&m.Name)
	c.text(&m.Role)
	c.fixed64(&m.ReplicaID)
	transcodeList(c, &m.Epochs, MaxEpochs, func(c *codec, epoch *Epoch) {
		c.fixed64(&epoch.ID)
		c.varint(&epoch.FirstSequence)
	})
	c.varint(&m.DocumentCount)
	c.varint(&m.CodebookSlotCount)
	c.flags(&m.Sends, &m.Receives, &m.Continuous, &m.Peer, &m.Subscribed, &m.RolledBack)
	c.channels(&m.RequestedChannels)
	c.channels(&m.SentChannels)
	c.channels(&m.HeldChannels)
}

func transcodeCursor(c *codec, cursor *Cursor) {
	c.text(&cursor.Channel)
	c.varint(&cursor.After)
}

func (m *Subscribe) transcode(c *codec) {
	transcodeList(c, &m.Cursors, MaxChannels, transcodeCursor)
	transcodeList(c, &m.Buckets, MaxBuckets, (*codec).fixed64)
}

// Identifiers compress better without the digests between them.
func (m *Offers) transcode(c *codec) {
	transcodeList(c, &m.Offers, MaxPageOffers, func(c *codec, offer *Offer) { c.text(&offer.ID) })
	c.useVerbatim(func() {
		for i := range m.Offers {
			c.fixed64(&m.Offers[i].Digest)
		}
	})
	c.varint(&m.Through)
	c.varint(&m.Horizon)
	c.flags(&m.Complete)
}

func (m *Request) transcode(c *codec) {
	c.flags(&m.ForPage)
	var previousIndex uint64
	transcodeList(c, &m.Items, MaxPageOffers, func(c *codec, item *RequestItem) {
		if m.ForPage {
			step := item.Index - previousIndex
			if c.varint(&step); c.decoding {
				item.Index = previousIndex + step
			}
			previousIndex = item.Index
		} else {
			c.text(&item.ID)
		}
		c.bytes(&item.Basis)
	})
}

func transcodeSetAside(c *codec, entry *SetAside) {
	c.text(&entry.ID)
	c.text(&entry.Reason)
}

func (m *Acknowledgement) transcode(c *codec) {
	c.varint(&m.PageCount)
	c.varint(&m.Through)
	c.varint(&m.ChangedCount)
	c.flags(&m.Settled)
	transcodeList(c, &m.SetAside, MaxReportedSetAside, transcodeSetAside)
	c.varint(&m.SetAsideCount)
}

func (m *Fetch) transcode(c *codec) {
	c.text(&m.ID)
	transcodeList(c, &m.Revisions, MaxFetchRevisions, func(c *codec, id *revtree.RevisionID) {
		transcodeWith(c, id, revtree.AppendRevisionID, revtree.DecodeRevisionID)
	})
	c.array(m.SHA256[:])
	c.varint(&m.Offset)
}

func (m *Chunk) transcode(c *codec) {
	c.bytes(&m.Data)
	transcodeList(c, &m.Bodies, MaxFetchRevisions, (*codec).bytes)
	c.flags(&m.Last)
	c.text(&m.Failure)
}

func (m *Heartbeat) transcode(c *codec) { c.varint(&m.IntervalSeconds) }

func (m *Close) transcode(c *codec) {
	c.varint(&m.Code)
	c.text(&m.Reason)
}

func (m *Checkpoint) transcode(c *codec) {
	c.varint(&m.Horizon)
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
