package protocol

// Capabilities is a set of optional extensions of the protocol. Each Hello announces its sender's
// set, and a session uses the intersection. What a client sends before it has read the server's
// Hello must be in the base format.
type Capabilities uint64

// The bit of a capability is part of the wire format: append new ones, and never reuse one.
const (
	// CapabilityResume adds segments, receipts, fetch streams, staged transfers and positions inside a page.
	CapabilityResume Capabilities = 1 << iota
	// CapabilityReplicas adds Replicated and Discarded to Document, and FeedComplete and Report to Acknowledgement.
	CapabilityReplicas
	// CapabilityNotices adds Notice, and lists of up to MaxListedRefusals in Acknowledgement.
	CapabilityNotices
	// CapabilityCouchDBWinner tells that the node orders the hashes of leaves as CouchDB does.
	CapabilityCouchDBWinner
	// CapabilityRecovery adds Hello.Coverage, and tells that a hub accepts POST /_withdrawals.
	CapabilityRecovery
	// CapabilityAllRefusals raises the lists in an Acknowledgement or a Notice for a depot to MaxDeferred.
	CapabilityAllRefusals
	// CapabilityDelivery adds Acknowledgement.Delivery.
	CapabilityDelivery
	// CapabilityChanges adds Proposal, Subscribe.Push, Changes and Resend.
	CapabilityChanges
	// CapabilityChannelDigest adds Hello.HasChannelDigest, and cursors without names in Subscribe.
	CapabilityChannelDigest
	// CapabilityHeartbeats adds Heartbeat.ReconnectMilliseconds, and bounds the silence of a busy server more tightly.
	CapabilityHeartbeats
	// CapabilityRemovalOffers lets a subscriber offer, with the digest 0, a document that it has removed on a single hub's confirmation.
	CapabilityRemovalOffers
	// CapabilityOnDemand adds Hello.HasOnDemandNodes, and tells that a server answers GET /{db}/_attachment.
	CapabilityOnDemand
	// CapabilityFilter adds Filter.
	CapabilityFilter
	// CapabilitySpaceDeferrals tells that a linked client tries another server if one defers a document for lack of space.
	CapabilitySpaceDeferrals
	// CapabilitySendTimes adds SendTime.
	CapabilitySendTimes
	// CapabilityRefusalRanges adds Acknowledgement.DeferredRange.
	CapabilityRefusalRanges
	// CapabilityWriterNotices adds Notice.WritableHashes.
	CapabilityWriterNotices
	// CapabilityLongExclusions raises the list of a ReplicaReport from MaxReportedDeferred to MaxExclusions.
	CapabilityLongExclusions
	// CapabilitySoughtLength adds Fetch.SoughtLength.
	CapabilitySoughtLength
	// CapabilityPendingCounts adds Acknowledgement.PendingCount, and Notice.UnlistedPendingCount and OmitsHashes.
	CapabilityPendingCounts
	// CapabilityFingerprints adds the have set that asks for fingerprints, and the transfer that has them.
	CapabilityFingerprints
	// CapabilityUnrecoveredHashes adds Hello.UnrecoveredHashes.
	CapabilityUnrecoveredHashes
	// CapabilityVersion5 announces everything that version 0.5.0 adds.
	CapabilityVersion5
	capabilityLimit
)

// AllCapabilities is the set that this version implements.
const AllCapabilities = capabilityLimit - 1

// capabilityShift is the position of the capabilities in the flags of Hello, whose unknown bits
// every version ignores.
const capabilityShift = 14

// sessionNumberShift is the position of Hello.SessionNumber in the same flags.
const sessionNumberShift = 40

// MaxSessionNumber is followed by 0.
const MaxSessionNumber = 1<<(64-sessionNumberShift) - 1

// Has tells whether the set includes all of required.
func (c Capabilities) Has(required Capabilities) bool { return c&required == required }
