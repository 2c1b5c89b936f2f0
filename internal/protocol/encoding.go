package protocol

import (
	"fmt"
	"slices"
)

// Limits on the number of elements in a message. They bound what decoding allocates.
const (
	MaxPageOffers       = 2048
	MaxChannels         = 16384
	MaxEpochs           = 64
	MaxBuckets          = 1 << 20
	MaxFetchRevisions   = 1 << 14
	MaxReportedDeferred = 256
	MaxStoredDeferred   = 4096
	MaxDeferred         = 1 << 17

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
	typeSegment
	typeLastSegment
	typeReceipt
	typeStreamFetch
	typeNotice
	typeProposal
	typePushSubscribe
	typeChanges
	typeChangesSegment
	typeLastChangesSegment
	typeResend
	typeDenseSegment
	typeLastDenseSegment
	typeFilter
	typeSendTime
	typeHistory
	typeHistoryPosition
	typeSequenceProof
	typeStandby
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
	case typeSegment, typeLastSegment:
		return &Segment{IsLast: t == typeLastSegment}, nil
	case typeChangesSegment, typeLastChangesSegment:
		return &Segment{IsLast: t == typeLastChangesSegment, HasChanges: true}, nil
	case typeDenseSegment, typeLastDenseSegment:
		return &Segment{IsLast: t == typeLastDenseSegment, HasChanges: true, isDense: true}, nil
	case typeProposal:
		return new(Proposal), nil
	case typePushSubscribe:
		return &Subscribe{Push: new(PushRequest)}, nil
	case typeChanges:
		return new(Changes), nil
	case typeFilter:
		return new(Filter), nil
	case typeStandby:
		return new(Standby), nil
	case typeSendTime:
		return new(SendTime), nil
	case typeSequenceProof:
		return new(SequenceProof), nil
	case typeHistory:
		return new(History), nil
	case typeHistoryPosition:
		return new(HistoryPosition), nil
	case typeResend:
		return new(Resend), nil
	case typeNotice:
		return new(Notice), nil
	case typeReceipt:
		return new(Receipt), nil
	case typeStreamFetch:
		return &Fetch{Stream: 1}, nil
	}
	return nil, fmt.Errorf("%w: unknown message type %d", ErrMalformed, t)
}

func (*Hello) messageType() messageType           { return typeHello }
func (*Offers) messageType() messageType          { return typeOffers }
func (*Request) messageType() messageType         { return typeRequest }
func (*Documents) messageType() messageType       { return typeDocuments }
func (*Acknowledgement) messageType() messageType { return typeAcknowledgement }
func (*Heartbeat) messageType() messageType       { return typeHeartbeat }
func (*Close) messageType() messageType           { return typeClose }

func (m *Hello) transcode(c *codec) {
	c.transcodeVersion()
	c.transcodeText(&m.Name)
	c.transcodeText(&m.Role)
	c.transcodeFixed64(&m.ReplicaID)
	transcodeList(c, &m.Epochs, MaxEpochs, func(c *codec, epoch *Epoch) {
		c.transcodeFixed64(&epoch.ID)
		c.transcodeVarint(&epoch.FirstSequence)
	})
	c.transcodeVarint(&m.DocumentCount)
	const otherDiskBit = 1 << 33
	var manifestBits uint64
	if m.HasSeenOtherDisk {
		manifestBits |= otherDiskBit
	}
	manifestBits = c.transcodeBits(manifestBits, &m.RequestsManifest) // Releases before 0.6.0 ignore this field.
	hasCoverage := m.Coverage != nil
	bits := uint64(m.SessionNumber)<<sessionNumberShift | uint64(m.Capabilities)<<capabilityShift
	if m.NeedsWholeIDs {
		bits |= needsWholeIDsBit
	}
	bits = c.transcodeBits(bits, &m.Sends, &m.Receives, &m.Continuous, &m.Peer, &m.Subscribed, &m.RolledBack, &m.Resumed, &hasCoverage, &m.SendsRequested, &m.AcceptsProposal, &m.HasChannelDigest, &m.HasOnDemandNodes, &m.HasCaughtUp, &m.KeepsHistory)
	if c.decoding {
		m.Capabilities, m.SessionNumber = Capabilities(bits%needsWholeIDsBit>>capabilityShift), uint32(bits>>sessionNumberShift)
		m.NeedsWholeIDs, m.HasSeenOtherDisk = bits&needsWholeIDsBit != 0, manifestBits&otherDiskBit != 0
	}
	c.transcodeChannels(&m.RequestedChannels)
	c.transcodeChannels(&m.SentChannels)
	c.transcodeChannels(&m.HeldChannels)
	transcodeOptional(c, &m.Coverage, hasCoverage, func(c *codec, coverage *Coverage) {
		transcodeList(c, &coverage.Closed, MaxChannels, (*codec).transcodeText)
		transcodeList(c, &coverage.Awaited, MaxChannels, (*codec).transcodeText)
	})
	if hasCoverage && c.hasTrailer(len(m.UnrecoveredHashes) > 0) {
		transcodeList(c, &m.UnrecoveredHashes, MaxUnrecoveredHashes, (*codec).transcodeFixed64)
	} else if !hasCoverage && c.hasTrailer(m.Hint > 0 || len(m.RecentStateHashes) > 0) {
		c.transcodeVarint(&m.Hint)
		if c.hasTrailer(len(m.RecentStateHashes) > 0) {
			transcodeList(c, &m.RecentStateHashes, MaxRecentStates, transcodeStateHash)
		}
	}
}

func transcodeCursor(c *codec, cursor *Cursor) {
	c.transcodeText(&cursor.Channel)
	c.transcodeVarint(&cursor.After)
}

func (m *Subscribe) messageType() messageType {
	if m.Push != nil {
		return typePushSubscribe
	}
	return typeSubscribe
}

func (m *Subscribe) transcode(c *codec) {
	if m.Push != nil {
		transcodePushRequest(c, m.Push)
	}
	transcodeList(c, &m.Cursors, MaxChannels, transcodeCursor)
	transcodeList(c, &m.Buckets, MaxBuckets, (*codec).transcodeFixed64)
	if m.Push != nil && c.hasTrailer(len(m.Manifest) > 0) {
		transcodeManifest(c, &m.Manifest)
	}
}

// hasTrailer tells whether optional fields follow at the end of a message.
func (c *codec) hasTrailer(isSet bool) bool {
	return isSet || c.decoding && len(c.data) > 0
}

// Identifiers compress better without the digests between them.
func transcodeOffers(c *codec, offers *[]Offer) {
	transcodeList(c, offers, MaxPageOffers, func(c *codec, offer *Offer) { c.transcodeText(&offer.ID) })
	c.useVerbatim(func() {
		for i := range *offers {
			c.transcodeFixed64(&(*offers)[i].Digest)
		}
	})
}

func (m *Offers) transcode(c *codec) {
	transcodeOffers(c, &m.Offers)
	c.transcodeVarint(&m.Through)
	c.transcodeVarint(&m.HighWatermark)
	isExtended := len(m.Sequences) > 0 || m.RemainingCount > 0
	c.transcodeFlags(&m.Complete, &isExtended)
	if !isExtended {
		return
	}
	var previous uint64
	transcodeList(c, &m.Sequences, MaxPageOffers, func(c *codec, sequence *uint64) { c.transcodeStep(sequence, &previous) })
	c.transcodeVarint(&m.RemainingCount)
	if len(m.Sequences) != 0 && len(m.Sequences) != len(m.Offers) {
		c.fail("%d sequence numbers for %d offers", len(m.Sequences), len(m.Offers))
	}
}

// transcodeStep encodes value as its difference from previous, which it then replaces.
func (c *codec) transcodeStep(value, previous *uint64) {
	step := *value - *previous
	c.transcodeVarint(&step)
	if c.decoding {
		*value = *previous + step
	}
	*previous = *value
}

func (m *Request) transcode(c *codec) {
	c.transcodeFlags(&m.ForPage)
	var previousIndex uint64
	transcodeList(c, &m.Items, MaxPageOffers, func(c *codec, item *RequestItem) {
		if m.ForPage {
			c.transcodeStep(&item.Index, &previousIndex)
		} else {
			c.transcodeText(&item.ID)
		}
		c.transcodeBytes(&item.HaveSet)
	})
}

func transcodeDeferred(c *codec, entry *Deferral) {
	c.transcodeText(&entry.ID)
	c.transcodeReason(&entry.Code, &entry.Reason)
}

func (m *Acknowledgement) transcode(c *codec) {
	c.transcodeVarint(&m.PageCount)
	c.transcodeVarint(&m.Through)
	c.transcodeVarint(&m.ChangedCount)
	hasCounts, hasReport, hasDelivery := m.Counts != nil, m.Report != nil, m.Delivery != nil
	hasPendingCount, hasMergedSequence := m.PendingCount != nil, m.MergedSequence != 0
	c.transcodeFlags(&m.Settled, &hasCounts, &m.FeedComplete, &hasReport, &hasDelivery, &m.HasSupersededLeaf, &m.HasRanges, &hasPendingCount, &hasMergedSequence, &m.NeedsWholeIDs,
		&m.MayLackDownloads)
	transcodeList(c, &m.Deferred, MaxDeferred, transcodeDeferred)
	c.transcodeVarint(&m.DeferredCount)
	transcodeOptional(c, &m.Counts, hasCounts, transcodeCounts)
	transcodeOptional(c, &m.Report, hasReport, transcodeReplicaReport)
	transcodeOptional(c, &m.Delivery, hasDelivery, func(c *codec, delivery *Delivery) {
		c.transcodeVarint(&delivery.Through)
		c.transcodeVarint(&delivery.RefusedCount)
	})
	transcodeOptional(c, &m.PendingCount, hasPendingCount, (*codec).transcodeVarint)
	if hasMergedSequence {
		c.transcodeVarint(&m.MergedSequence)
	}
	if c.hasTrailer(len(m.DeferredRange) > 0) {
		transcodeList(c, &m.DeferredRange, MaxDeferred, transcodeDeferred)
	}
}

func (m *Heartbeat) transcode(c *codec) {
	c.transcodeVarint(&m.IntervalSeconds)
	hasFlags := m.IsSlow || m.OffersStandby || m.HasTimelyPeer || m.IsBusy
	if c.hasTrailer(m.ReconnectMilliseconds > 0 || hasFlags) {
		c.transcodeVarint(&m.ReconnectMilliseconds)
		if c.hasTrailer(hasFlags) {
			c.transcodeFlags(&m.IsSlow, &m.OffersStandby, &m.HasTimelyPeer, &m.IsBusy)
		}
	}
}

func (m *Close) transcode(c *codec) {
	c.transcodeVarint(&m.Code)
	c.transcodeText(&m.Reason)
}

func (m *Checkpoint) transcode(c *codec) {
	c.transcodeVarint(&m.HighWatermark)
	transcodeList(c, &m.Cursors, MaxChannels, transcodeCursor)
	transcodeList(c, &m.Deferred, MaxDeferred, transcodeDeferred)
	hasBounds := m.UnlistedRefusalCount > 0 || m.ExpiryDay > 0 || m.RefusalDigest != 0
	hasDelivery := m.FeedEnd > 0 || len(m.Delivered) > 0 || hasBounds
	if c.hasTrailer(len(m.StagedStates) > 0 || m.RetryPosition != "" || hasDelivery) {
		transcodeList(c, &m.StagedStates, MaxDeferred, func(c *codec, state *Offer) {
			c.transcodeText(&state.ID)
			c.transcodeFixed64(&state.Digest)
		})
		c.transcodeText(&m.RetryPosition)
		c.transcodeVarint(&m.RetryTime)
	}
	if c.hasTrailer(hasDelivery) {
		c.transcodeVarint(&m.FeedEnd)
		transcodeList(c, &m.Delivered, MaxDeferred, (*codec).transcodeVarint)
	}
	if c.hasTrailer(hasBounds) {
		c.transcodeVarint(&m.UnlistedRefusalCount)
		c.transcodeVarint(&m.ExpiryDay)
	}
	if c.hasTrailer(m.UnlistedPendingCount > 0 || m.RefusalDigest != 0) {
		c.transcodeVarint(&m.UnlistedPendingCount)
	}
	if c.hasTrailer(m.RefusalDigest != 0) {
		c.transcodeFixed64(&m.RefusalDigest)
	}
}

// CheckChannelCount returns an error if a message has no room for the distinct names in channels.
func CheckChannelCount(channels []string) error {
	if len(channels) <= MaxChannels {
		return nil
	}
	if count := len(slices.Compact(slices.Sorted(slices.Values(channels)))); count > MaxChannels {
		return fmt.Errorf("%d channels exceed the limit of %d for a sync", count, MaxChannels)
	}
	return nil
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
