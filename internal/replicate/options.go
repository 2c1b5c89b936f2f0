package replicate

import (
	"slices"
	"time"

	"github.com/portmere/coppice/internal/protocol"
	"github.com/portmere/coppice/internal/store"
)

// Options configures either side of a session. The callbacks are optional, run on the
// session's goroutines, and must not call into the session.
type Options struct {
	// Handle bounds what the peer may read and write.
	Handle *store.Handle
	// Name and Role describe this node to the peer.
	Name, Role string
	// ReplicaID lets the peer detect that this database was rolled back; 0 disables that.
	ReplicaID uint64
	// CompleteChannels, if not nil, is the part of the subscription that has been backfilled.
	CompleteChannels []string
	// Coverage is what a server whose database is incomplete tells a hub.
	Coverage *protocol.Coverage
	// MayLackDocuments tells that a server knows that it may lack documents, so that it ends no recovery.
	MayLackDocuments bool
	// MayLackAnyDocument tells in addition that it cannot list them.
	MayLackAnyDocument bool
	// Uncompressed saves processor time on a connection inside one process.
	Uncompressed bool
	// OffersStandby is that of a server's protocol.Heartbeat.
	OffersStandby bool
	// CheckReady, if not nil, returns an error while this node refuses the sessions of clients.
	CheckReady func() error
	// FirstBytes is the start of the stream, which Engine.AwaitSession has read.
	FirstBytes []byte
	// IsPromoted tells that the stream began as a standby.
	IsPromoted bool

	// OnHello runs before anything is merged. An error refuses the session; see RefusalError.
	OnHello func(peer *protocol.Hello) error
	// HasSeenOtherDisk, if set, follows OnHello on a server, and returns that field of its Hello.
	HasSeenOtherDisk func() bool
	// OnEnd follows each session of a Client, also one that has had no Hello.
	OnEnd func()
	// OnAcknowledgement reports what is durable on the peer.
	OnAcknowledgement func(*protocol.Acknowledgement)
	// OnProgress reports every change of progress. Calls are serialized.
	OnProgress func(Progress)
	// IssueSequenceProof returns the proof that must precede a server's next frame, or nil if the previous one covers it. Calls are serialized.
	IssueSequenceProof func() *protocol.SequenceProof
	// OnSequenceProof runs on a client before it reads the frames that proof covers.
	OnSequenceProof func(server *protocol.Hello, proof *protocol.SequenceProof)
	// GetReplicas tells which states the hubs hold, which permits the peer to drop them.
	GetReplicas func() protocol.Replicas
	// IsDisconnected, if not nil, reports whether a depot is connected to none of its upstreams.
	IsDisconnected func() bool
	// AreAttachmentsPaused, if it is not nil and returns true, defers every document that needs content to move.
	AreAttachmentsPaused func() bool
	StatusCallbacks
}

// ClientOptions configures the side that opened the connection.
type ClientOptions struct {
	Options
	Push, Pull, Continuous bool
	// PushChannels and PullChannels filter a direction; nil selects everything.
	PushChannels, PullChannels []string
	// Filter, if not nil, restricts the one direction of an ad hoc session.
	Filter *DocumentFilter
	// Linked tells that the server is a configured upstream or peer of the database, whose
	// subscription must be within PullChannels. Only such a server can make this node drop documents.
	Linked bool
	// HasCaughtUp is that of protocol.Hello.
	HasCaughtUp bool
	// OnDemand merges leaves without their attachments. It needs Linked.
	OnDemand bool
	// Peer tells that the server is another hub.
	Peer bool
	// NeedsLatestChange, if not nil, selects the documents for which Direction.HasInitialChanges refers to the current
	// session. For the others it refers to the first of consecutive interrupted sessions.
	NeedsLatestChange func(id string) bool
	// SavesPower asks for rare heartbeats once caught up, at the cost of noticing a dead link later.
	SavesPower bool
	// UploadedSequence is the sequence number up to which an upstream has acknowledged the
	// feed. Later local edits are the offline edits of a linked session.
	UploadedSequence uint64
	// IsFromServer, if not nil, reports whether a server that has sent the state of entry is still known to hold it.
	IsFromServer func(entry store.Entry) bool
	// OnUploaded reports a later UploadedSequence, for which a one-shot session awaits no acknowledgement.
	OnUploaded func(sequence uint64)
	// IsOvertaken, if not nil, reports that later local changes exist, which a continuous session of the same link is sending.
	// A one-shot sync then ends with the changes that preceded it, and leaves their results and history records to that session.
	// Once it has reported true, it must keep doing so.
	IsOvertaken func() bool
	// StallTimeout bounds silence from the server until the session has caught up.
	// Zero selects the long timeout of an idle session.
	StallTimeout time.Duration
}

func (o *ClientOptions) isOvertaken() bool { return o.IsOvertaken != nil && o.IsOvertaken() }

// Progress is the state of a session. Pull is what this node receives, on either side.
type Progress struct {
	Pull Direction `json:"pull"`
	Push Direction `json:"push"`
	// MissingChannels lists the requested channels that the server does not hold completely
	// or does not let this node read. AllChannels stands for a request for everything.
	MissingChannels []string `json:"missing_channels"`
	// LacksSubscribedChannel is set if one of MissingChannels is in the database's subscription, which has only granted ones.
	LacksSubscribedChannel bool  `json:"-"`
	BytesReceived          int64 `json:"bytes_received"`
	BytesSent              int64 `json:"bytes_sent"`
	// CaughtUp tells that both directions are settled, with nothing deferred or missing.
	CaughtUp bool `json:"caught_up"`

	isServerPartial, hasRelayedRefusals bool
	// expectedCount is a lower bound of the documents to pull, known before they are requested.
	expectedCount int64
	// pulledSequence is the acknowledged position of the pull, and awaitedSequence that of awaitMerges.
	pulledSequence, awaitedSequence uint64
	// settledWork measures what was done when both directions were last settled, if hasSettled.
	settledWork        int64
	hasSettled, isPeer bool
	contact            *contactClock
	// pullContact is not nil while another session with the peer receives in place of this one. Only its heartbeats tell that nothing awaits the pull.
	pullContact *contactClock
	// oneShotStartTime is zero in a continuous session. Any other stays settled although later changes are not sent.
	oneShotStartTime time.Time
	// hasOutgrownResumption tells that a resumed session is steady, and that an ordinary one should replace it.
	hasOutgrownResumption bool
}

// needsOtherServer tells whether another server may do what this one could not. A server that
// holds only some channels refuses documents that it cannot tell the client once had, and
// one with narrower grants than the client cannot forward all that it accepts.
func (p Progress) needsOtherServer() bool {
	return len(p.MissingChannels) > 0 || p.hasRelayedRefusals || slices.ContainsFunc(p.Push.Deferred, Deferral.LacksContent) ||
		p.isServerPartial && p.Push.DeferredCount > 0 || p.isServerFull()
}

func (p Progress) isServerFull() bool {
	return slices.ContainsFunc(p.Push.Deferred, Deferral.NeedsSpace)
}

// AllChannels appears in Progress.MissingChannels.
const AllChannels = "*"

// Result describes a session that has ended or caught up.
type Result struct {
	Progress
	// Peer is the name that the other node gave.
	Peer    string  `json:"peer"`
	Seconds float64 `json:"seconds"`
	// FeedSeconds is the time until both feeds were exchanged durably, apart from documents
	// that still waited for attachments.
	FeedSeconds float64 `json:"feed_seconds"`
	// UnsubscribedChannels lists granted channels that the link does not subscribe to. The node sets it.
	UnsubscribedChannels []string `json:"unsubscribed_channels,omitempty"`

	hasAdvanced bool
	// wasStandby tells that a peer hub answered, but sent its feed in the other session. No timeout was then too short.
	wasStandby bool
	// reconnectWindow is the server's last Heartbeat.ReconnectMilliseconds.
	reconnectWindow time.Duration
}

// Duration returns Seconds as a duration.
func (r Result) Duration() time.Duration { return time.Duration(r.Seconds * float64(time.Second)) }

// ConvertDeferred converts the wire form of the list.
func ConvertDeferred(entries []protocol.Deferral) []Deferral {
	var converted []Deferral
	for _, entry := range entries {
		converted = append(converted, Deferral(entry))
	}
	return converted
}
