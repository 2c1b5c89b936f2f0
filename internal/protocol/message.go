// Package protocol defines the messages of native sync and their encoding.
// It performs no storage access and holds no session state; docs/protocol.md
// describes the order in which messages are exchanged.
package protocol

// Version is the wire format version. Both sides of a session must use the same one; the protocol
// grows by Capabilities instead.
const Version = 1

// Message is one of the pointer types declared in this package.
type Message interface {
	messageType() messageType
	// transcode visits every field in wire order, to encode or to decode it.
	transcode(c *codec)
}

// Epoch is one entry of a database's epoch log.
type Epoch struct {
	ID            uint64
	FirstSequence uint64
}

// Hello opens a session. The client sends it first and the server replies with its own.
// In every channel list, nil means all channels and an empty list means none.
type Hello struct {
	Name string
	Role string
	// ReplicaID identifies the database for rollback detection only; 0 disables the detection.
	ReplicaID uint64
	// Epochs lists the newest epochs, oldest first. The last one is current.
	Epochs        []Epoch
	DocumentCount uint64
	// Capabilities may include bits that this version does not know.
	Capabilities Capabilities
	// SessionNumber orders the sessions that a client opens in one epoch; see Precedes. It is 0 before 0.3.0.
	SessionNumber uint32

	// Sends and Receives tell which directions the sender of the message takes part in.
	Sends, Receives bool
	Continuous      bool
	// Peer marks a session between two hubs.
	Peer bool
	// Subscribed tells that the client drops documents that leave RequestedChannels.
	Subscribed bool
	// RolledBack tells the client that the server has seen a later state of its database.
	RolledBack bool
	// Resumed tells that the client's previous session was interrupted, and asks for small units of work.
	Resumed bool
	// SendsRequested, from a server, replaces SentChannels with the client's RequestedChannels.
	SendsRequested bool
	// AcceptsProposal, from a server, tells that the client's Proposal has taken the place of its Subscribe.
	AcceptsProposal bool
	// Hint, from a server without Coverage, is a PushRequest.Hint that it has derived from the Proposal's positions in other feeds.
	Hint uint64
	// RequestsManifest, from a server, tells that the Proposal's position precedes one of its samples.
	RequestsManifest bool
	// RecentStateHashes, from a server without Coverage for which a tablet has proposed no position, identifies states
	// that the tablet holds if it has missed few changes. It requires CapabilityVersion6.
	RecentStateHashes []uint32
	// HasChannelDigest tells that RequestedChannels holds, in hexadecimal, the SHA-256 of a Hello frame
	// with the three lists. The peer may fetch that frame before it sends any other message.
	HasChannelDigest bool
	// HasOnDemandNodes tells that the sender, or a node that it has heard of, holds leaves without their attachments.
	HasOnDemandNodes bool
	// HasCaughtUp, from a depot's link, tells that its disk has held a complete state and has lost nothing since.
	// From a hub's link, it tells that the hub would announce no Coverage.
	HasCaughtUp bool
	// KeepsHistory, from a hub or depot, tells that it accepts History.
	KeepsHistory bool
	// NeedsWholeIDs tells that the sender, or a server that it has heard of, has stock peers. No path is then abbreviated.
	NeedsWholeIDs bool
	// HasSeenOtherDisk, from a server, tells that it first saw the tablet's credential with another ReplicaID.
	HasSeenOtherDisk bool

	// RequestedChannels is what the client pulls.
	RequestedChannels []string
	// SentChannels is the scope of the feed that the sender of the message offers.
	SentChannels []string
	// HeldChannels is what the sender of the message holds completely.
	HeldChannels []string
	// Coverage is sent by a server whose database is incomplete.
	Coverage *Coverage
	// UnrecoveredHashes, from a server with a Coverage, has the XXH3 hashes of the ids
	// that its recovery has ended without. The hash 2^64-1 stands for every id, and 2^64-2 tells that one may be in SentChannels.
	UnrecoveredHashes []uint64
}

// MaxUnrecoveredHashes keeps a Hello small enough for a short connection.
const MaxUnrecoveredHashes = 1024

// Precedes tells whether the client sent m before other. Both must have the same current epoch.
func (m *Hello) Precedes(other *Hello) bool {
	distance := (other.SessionNumber - m.SessionNumber) & MaxSessionNumber
	return distance > 0 && distance <= MaxSessionNumber/2
}

// Coverage names the hubs whose data an incomplete hub holds: Closed those that had the data of all
// their own upstreams and peers, and Awaited the others.
type Coverage struct{ Closed, Awaited []string }

// Cursor is a position in the feed of one channel. The empty channel is the whole feed.
type Cursor struct {
	Channel string
	After   uint64
}

// Subscribe starts the flow of offers toward its sender.
type Subscribe struct {
	// Several Cursors that all lack a channel follow the order of the peer's SentChannels.
	Cursors []Cursor
	// Buckets holds the receiver's range digests, if it has no checkpoint and many documents.
	Buckets []uint64
	Push    *PushRequest
	// Manifest, with Push, replaces Push.Hint and Push.Base. It requires CapabilityVersion6.
	Manifest []ManifestEntry
}

// Offer announces the state of one document. Digest 0 means that the document has left the
// subscribed channels.
type Offer struct {
	ID     string
	Digest uint64
}

// Offers is one page of the feed. Every page is answered by exactly one Request.
type Offers struct {
	Offers []Offer
	// Through is the sequence number up to which the feed has been offered.
	Through uint64
	// HighWatermark is the highest sequence number that the scan could have observed.
	HighWatermark uint64
	// Complete tells that Through was the end of the feed.
	Complete bool
	// Sequences, if not empty, holds the ascending sequence number of each offer. The feed has been
	// offered up to each of them, so the checkpoint can move inside the page.
	Sequences []uint64
	// RemainingCount estimates the offers that follow this page.
	RemainingCount uint64
}

// RequestItem names a document by its index in a page of offers, or else by its ID.
type RequestItem struct {
	Index   uint64
	ID      string
	HaveSet []byte
}

// Request asks for document states. Replies keep the order of requests and of their items.
type Request struct {
	// ForPage tells that the items index the oldest unanswered page.
	ForPage bool
	Items   []RequestItem
}

// Deferral names a document that the receiver has not merged, although its checkpoint is past it.
type Deferral struct {
	ID     string
	Reason string
	Code   ReasonCode
}

// Acknowledgement reports what is durable on the receiver. It supersedes earlier ones.
type Acknowledgement struct {
	PageCount uint64
	Through   uint64
	// ChangedCount counts the merges of the session that changed a document.
	ChangedCount uint64
	// Settled tells that the last page was complete and that no transfer is in progress.
	Settled bool
	// HasSupersededLeaf tells that a merge of the session has discarded a leaf that the sender may still show. Older nodes ignore it.
	HasSupersededLeaf bool
	// Deferred lists the first of DeferredCount documents by ID: at most MaxReportedDeferred, or
	// MaxListedRefusals if Settled is set.
	Deferred      []Deferral
	DeferredCount uint64
	Counts        *Counts
	// FeedComplete tells that Through was the end of the feed.
	FeedComplete bool
	Report       *ReplicaReport
	// Delivery is absent until the refusals of earlier sessions have been retried.
	Delivery *Delivery
	// DeferredRange lists every deferred document from its first ID to its last.
	DeferredRange []Deferral
	// HasRanges tells that DeferredRange, in this session and later ones, lists every document that Deferred omits.
	HasRanges bool
	// NeedsWholeIDs, between servers, is as in Hello.
	NeedsWholeIDs bool
	// MayLackDownloads, from a depot to a tablet without a write grant, tells that it is disconnected, and has no evidence that an upstream has lost
	// what the tablet has pulled. Its refusal of such a state then shows only that it lags. It requires CapabilityVersion6.
	MayLackDownloads bool
	// PendingCount is the part of DeferredCount that only waits, if Deferred is truncated and Settled is set.
	PendingCount *uint64
	// MergedSequence, unless 0, is that of the last automatic merge of an uploaded conflict. The server sends its feed up to there.
	MergedSequence uint64
}

// Delivery tells how far a receiver is complete while documents are in transfer.
type Delivery struct {
	// Every change up to Through is merged or refused.
	Through uint64
	// RefusedCount is the part of DeferredCount that is not in transfer.
	RefusedCount uint64
}

// Heartbeat shows that the connection is alive. With IntervalSeconds, a client that has caught
// up asks for heartbeats at that interval, and the server confirms it.
type Heartbeat struct {
	IntervalSeconds uint64
	// ReconnectMilliseconds, from a server, is the time over which its clients
	// should spread their move to another server if they lose it.
	ReconnectMilliseconds uint64
	// IsSlow tells that the server's disk or processors delay its work. OffersStandby, in a confirmation, tells
	// that it has peers, with which the client may keep a Standby. Both need CapabilityVersion6.
	IsSlow, OffersStandby bool
	// HasTimelyPeer, with IsSlow, tells that a peer of the server acknowledges its changes in time.
	HasTimelyPeer bool
	// IsBusy, from a gateway, tells that many sessions are arriving there.
	IsBusy bool
}

// CloseCode tells why a session ends.
type CloseCode = uint64

// The codes of Close.
const (
	CloseNormal CloseCode = iota
	CloseFailure
	CloseNotReady
	CloseIncompatible
	// CloseSelfSync tells that both ends are the same database.
	CloseSelfSync
)

// Close ends a session.
type Close struct {
	Code   CloseCode
	Reason string
}

// Checkpoint is a receiver's stored position in the feed of one source epoch. It is never
// sent; it shares the encoding of messages.
type Checkpoint struct {
	HighWatermark uint64
	Cursors       []Cursor
	Deferred      []Deferral
	// StagedStates names the documents of Deferred whose staged state includes every change up to
	// Cursors. The digest is a prefix of that staged transfer's SHA-256.
	StagedStates []Offer
	// RetryPosition is where an interrupted round of retries continues.
	RetryPosition string
	// RetryTime is when RetryPosition last changed, in Unix seconds.
	RetryTime uint64
	// FeedEnd is the last merged position that was the end of the feed. Delivered holds, for each of
	// Deferred that is in transfer, the position up to which its changes are merged.
	FeedEnd   uint64
	Delivered []uint64
	// UnlistedRefusalCount counts the refusals before Cursors that Deferred had no room for.
	UnlistedRefusalCount uint64
	// UnlistedPendingCount of them only waited.
	UnlistedPendingCount uint64
	// ExpiryDay, unless 0, is when the checkpoint may be deleted, in days since the Unix epoch.
	ExpiryDay uint64
	// RefusalDigest, unless 0, is the XXH3 of a second stored Checkpoint, whose Deferred has the documents that are not in transfer.
	RefusalDigest uint64
}
