package store

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/portmere/coppice/internal/revtree"
)

// Epoch is one uninterrupted run of a database. It owns the sequence numbers from FirstSequence
// up to, and excluding, the FirstSequence of the next epoch.
type Epoch struct{ ID, FirstSequence uint64 }

// Info holds the counters of a database.
type Info struct {
	DocumentCount, DeletedCount, ConflictCount uint64
	UpdateSequence                             uint64
	CompactRunning                             bool
}

// Statistics holds the counters of a Store since Open.
type Statistics struct {
	FsyncCount, CommitCount                  uint64
	CompactionCount, CompactionDebtBytes     uint64
	CompactedBytes, WriteStallCount          uint64
	EngineBytes, CacheBytes                  uint64
	CacheHits, CacheMisses                   uint64
	CorruptionCount, AlarmCount, ReopenCount uint64
	// DiskBytes is the sum of EngineBytes, AttachmentBytes and the ballast.
	DiskBytes, AttachmentBytes uint64
	// RepairCount is the number of rebuilds after table corruption.
	RepairCount uint64
	// DiskFull is set while writes are refused for lack of space.
	DiskFull bool
	// Failure is the I/O error that currently prevents writes, or nil.
	Failure error
}

// Report is the result of Check. The directory is intact if Problems is empty.
type Report struct {
	DatabaseCount int      `json:"database_count"`
	DocumentCount int      `json:"document_count"`
	BlobCount     int      `json:"blob_count"`
	Problems      []string `json:"problems"`
}

// MetadataEntry is an opaque key and value, local to one database. A nil Value deletes the key.
type MetadataEntry struct {
	Key   string
	Value []byte
}

// Access holds the grants that a Handle enforces.
type Access struct {
	// Name namespaces local documents and staged bodies.
	Name              string
	ReadAll, WriteAll bool
	Read, Write       []string
	Tier              Tier
	// CanAssign is the assign grant of routing.Access. A server's full access implies it.
	CanAssign bool
	// KeyID names the key that has signed the token of Name, if it has one. A pending record stores it.
	KeyID string
}

// IsFull reports whether a may read and write every channel.
func (a Access) IsFull() bool { return a.ReadAll && a.WriteAll }

// DeriveOrigin returns the Entry.Origin of what a peer with a has sent during its epoch epochID. A peer
// chooses its epoch, so without full access it must not be able to name another's.
func (a Access) DeriveOrigin(epochID uint64) uint64 {
	if a.IsFull() {
		return epochID
	}
	digest := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(a.Name), epochID))
	return binary.BigEndian.Uint64(digest[:])
}

// DeriveAmendedOrigin returns the Entry.Origin of a state that has the leaves of the client of origin, but not its digest.
func DeriveAmendedOrigin(origin uint64) uint64 { return -origin }

// FullAccess grants everything.
var FullAccess = Access{ReadAll: true, WriteAll: true, Tier: TierHub}

// Edit is one write to a document.
type Edit struct {
	isForwarded bool

	ID       string
	Parent   revtree.RevisionID
	Deleted  bool
	Body     []byte
	Channels []string
	// Attachments lists blobs that the caller has stored and pinned.
	// A zero RevisionPosition stands for the new generation.
	Attachments []revtree.Attachment
	// AttachmentStubs lists attachments kept from the parent or, with Path, from a matching leaf.
	AttachmentStubs []AttachmentStub
	// Path, if not nil, makes this a replicated edit (new_edits=false): Path[0] is the revision,
	// its ancestors follow, and Parent is ignored.
	Path []revtree.RevisionID
	// Routing is that of an exported leaf. It counts only with Path.
	Routing *revtree.Routing
	// LastLeafError, if set, refuses a replicated tombstone that would leave no live leaf in the current channels; see FailedWinners.
	LastLeafError error `json:"-"`
	// OfferedLeaves lists the leaves of the sender of a replicated edit, if its _revs_diff is known. Write sets it.
	OfferedLeaves []revtree.RevisionID `json:",omitempty"`
	// HasPreviousOffer stands for the OfferedLeaves of the previous edit in an encoded pending record.
	HasPreviousOffer bool `json:",omitzero"`
	// IsDeletedAtSource tells that the sender of a replicated tombstone has no live leaf of the document.
	IsDeletedAtSource bool
	// HasFormerChannels is routing.Leaf.HasFormerChannels for a replicated edit.
	HasFormerChannels bool `json:",omitzero"`
	// OverridesTombstone tells Resolve whether the author has seen a tombstone. Nil overrides all.
	OverridesTombstone func(revtree.RevisionID) bool
	// mergedLosers is set by Resolve.
	mergedLosers []revtree.RevisionID
}

// AttachmentStub names an attachment that is already stored. MD5 is optional.
type AttachmentStub struct {
	Name string
	MD5  [16]byte
	// RevisionPosition must match unless it is 0.
	RevisionPosition uint64
	// StatedPosition and StatedLength identify the attachment in a new edit if MD5 may cover a gzip encoding; see resolveEncodedStubs.
	StatedPosition uint64
	StatedLength   int64
	// Lost, if not nil, is stored under a missing marker if no leaf matches the stub. That needs full access.
	Lost *revtree.Attachment
}

// WriteResult is the outcome of one Edit.
type WriteResult struct {
	Revision revtree.RevisionID
	Err      error
}

// RevisionsRequest asks which revisions of a document are missing.
type RevisionsRequest struct {
	ID        string
	Revisions []revtree.RevisionID
}

// RevisionsDiff answers one RevisionsRequest.
type RevisionsDiff struct{ Missing, PossibleAncestors []revtree.RevisionID }

// IDRange selects documents by id. Start and End are in iteration order, and nil is unbounded.
type IDRange struct {
	Start, End               *string
	ExclusiveEnd, Descending bool
}

// Entry describes the latest change of a document.
type Entry struct {
	ID          string
	Sequence    uint64
	Digest      revtree.Digest
	LocalityKey uint64
	// Winner is zero for an eviction marker, and may be zero with ScanOptions.SyncOnly.
	Winner    revtree.RevisionID
	LeafCount int
	// WinnerGeneration is set even with ScanOptions.SyncOnly.
	WinnerGeneration uint64
	// Origin is the MergeBatch.Origin of the peer whose transfer had exactly this digest,
	// or 0 after a local edit or a merge that differs from the transfer. DeriveAmendedOrigin has the exception.
	Origin  uint64
	Deleted bool
	// Departed is set if no scanned channel is in the current channel set any more. It is always set for an eviction marker.
	Departed bool
	// Dropped marks a document that this node has dropped or hidden, or of whose removal it only heard.
	Dropped bool
	// IsRemovedBySingleCopy is set if only one hub has confirmed the removal, so that its restore can undo it.
	IsRemovedBySingleCopy bool
}

// Cursor selects the changes of Channel with a sequence above After.
// The empty channel is the whole feed or, without ReadAll, all Read channels.
type Cursor struct {
	Channel string
	After   uint64
}

// ScanOptions configures Handle.Scan.
type ScanOptions struct {
	Cursors []Cursor
	// Limit caps the number of entries. Zero is unlimited.
	Limit int
	// Descending returns the newest entries first. Before, if not zero, is then an exclusive upper bound.
	Descending bool
	Before     uint64
	// SyncOnly skips decoding Entry.Winner.
	SyncOnly bool
}

// Page is the result of Handle.Scan.
type Page struct {
	Entries []Entry
	// Through is the next cursor: every entry up to it was returned. In a descending scan,
	// every entry down to it was returned, and it is the next value of Before.
	Through uint64
	// HighWatermark is the durable end of the feed.
	HighWatermark uint64
	// Complete is set if no entries remain.
	Complete bool
}

// Offer is the digest of a peer's state of a document.
type Offer struct {
	ID     string
	Digest revtree.Digest
}

// OfferComparison answers an Offer. HaveSet is set if the document is Held and not Equal.
type OfferComparison struct {
	Equal, Held bool
	// HasGap is set with Equal if another server may have fingerprints that this one lacks.
	HasGap  bool
	HaveSet []byte
	// ForwardedHaveSet, unless nil, is HaveSet with the edits that a depot has only forwarded. See BuildForwardedHaveSet.
	ForwardedHaveSet []byte
}

// TransferRequest asks for the state of a document, relative to HaveSet.
type TransferRequest struct {
	ID string
	// LocalityKey and Sequence are a hint from an Entry. A zero Sequence looks the document up by id.
	LocalityKey, Sequence uint64
	HaveSet               []byte
	// MaxBodyBytes, unless 0, replaces MaxTransferBodyBytes.
	MaxBodyBytes int
	// AbbreviatesTombstones is as in revtree.TransferOptions, and applies to a wide document.
	AbbreviatesTombstones bool
}

// Transfer answers a TransferRequest.
type Transfer struct {
	// Data is nil if the document is absent or departed. It is valid only during the callback,
	// unless IsOwned is set, which avoids a copy of a wide document.
	Data    []byte
	IsOwned bool
	// Removal replaces Data for an eviction marker, and for a document whose current channel set misses the scope or the read grants.
	Removal  *Removal
	Sequence uint64
	// IsDelta is set by ReadDeltas if the receiver held the document at the base.
	IsDelta bool
	// Retained is set if the document is inside this node's own subscription.
	Retained bool
	// Discarded covers the states that this node has discarded. It is set if the have set has one of their
	// edits that the current state lacks.
	Discarded revtree.VersionVector
	// KeptVersionVector, with Discarded, is that of the stored state.
	KeptVersionVector revtree.VersionVector
	// Err concerns this document only.
	Err error
}

// Removal tells a subscriber that a document has left its channels.
type Removal struct {
	// VersionVector is empty if the sender has discarded the document.
	VersionVector revtree.VersionVector
	// Channels is the channel history within the scope and the read grants.
	Channels []string
	// Confirmed is set if two hubs, or the only hub and its backup, hold VersionVector durably. With IsSingleCopy, only that hub does.
	// The store sets them only to relay an upstream's confirmation.
	Confirmed, IsSingleCopy bool
	// HubEpochID, with IsSingleCopy on the sender, is Database.GetHubEpochID as of the confirmation.
	HubEpochID uint64
	// IsUnverified, on the receiver, tells that the only hub has had another epoch since. The receiver uploads a retained state again.
	IsUnverified bool
	// IsComplete is set if the sender holds every subscribed channel, so that the document has moved
	// into none of them. Confirmed implies it.
	IsComplete bool
	// RequestsFingerprints tells that the sender lacks ids which the receiver may have. The receiver uploads its edits before it drops the document.
	RequestsFingerprints bool
	// IsDisplaced tells that another creation of the id has displaced a state of the sender, which may be the receiver's.
	// The receiver uploads it again, to get its refusal. VersionVector is empty if the receiver may not read the other.
	IsDisplaced bool
	// IsDiscarded tells that VersionVector is a Transfer.Discarded. The fields above then have no meaning.
	IsDiscarded bool
	// Sequence is that of the change on the sender, or 0.
	Sequence uint64
	// KeptVersionVector is that of Transfer.
	KeptVersionVector revtree.VersionVector
	// MissingChannels are the subscribed channels that the sender does not hold.
	MissingChannels []string
	// HeldChannels are those that the sender holds, or nil for all. Without a subscription, MissingChannels names none.
	HeldChannels []string
}

// Incoming is a transfer or a removal received from a peer.
type Incoming struct {
	ID       string
	Transfer []byte
	// Digest is that of the sender's state. Only ExpandDeltas sets it.
	Digest  revtree.Digest
	Removal *Removal
	// UnuploadedBlobs is ListUnuploadedBlobs of an upstream. MergeBatch.LeavesAttachments does not apply to them.
	UnuploadedBlobs [][32]byte
	// displaces is the digest of a stored creation that a pending record holds, and that Transfer may therefore replace.
	displaces revtree.Digest
	// decoded, if not nil, is Transfer as ExpandDeltas has decoded it.
	decoded *revtree.Transfer
	// inheritedStamps, if not nil, are the sender's stamps of Transfer.
	inheritedStamps []byte
	// source is the record that ExpandDeltas read, which spares Merge a second read.
	source struct {
		sequence uint64
		payload  []byte
	}
}

// MergeResult is the outcome of one Incoming.
type MergeResult struct {
	Changed, Dropped bool
	// HasDroppedUpload tells that the dropped state had edits which did not come from an upstream.
	HasDroppedUpload bool
	// HasSupersededLeaf is that of revtree.Result.
	HasSupersededLeaf bool
	// HasLiveConflict tells that the change has left several live leaves, or a delete conflict.
	HasLiveConflict bool
	// ConflictChannels has the current channels if a client has changed a document that has several leaves or a former channel, and is otherwise nil.
	ConflictChannels []string
	// PreviousChannels has the channels that were current before a client's change that left several leaves, and is otherwise nil.
	PreviousChannels []string
	// If IsIncomplete is set, nothing was stored. The caller stages what is missing, which may be
	// nothing, and requests the document again with VersionVector as the staged version vector.
	IsIncomplete  bool
	MissingBodies []revtree.RevisionID
	MissingBlobs  []revtree.Attachment
	// VersionVector is the sender's version vector. It is set together with IsIncomplete.
	VersionVector revtree.VersionVector
	// ClaimedChannel is a channel of the sender's history that it may read, for DownloadForClient.
	ClaimedChannel string
	// Err concerns this document only.
	Err error
}

// MergeBatch is the input of Handle.Merge.
type MergeBatch struct {
	// Origin is Access.DeriveOrigin of the sender's current epoch.
	Origin       uint64
	FromUpstream bool
	// LeavesAttachments, with FromUpstream, merges leaves without the content that the database lacks. A hub ignores it.
	LeavesAttachments bool
	// RequiresFingerprints tells that the caller handles revtree.ErrFingerprintsOmitted. MayCloseGaps tells that
	// the sender is a server, which may have the fingerprints that earlier senders lacked.
	RequiresFingerprints, MayCloseGaps bool
	// FromDepot and FromHub give the role that the sender states.
	FromDepot, FromHub bool
	// Unobtainable lists content for which an upstream or DownloadForClient has answered ErrAbsentInFleet. It gets a missing marker.
	Unobtainable []SoughtAttachment
	// IsAbsenceUnconfirmed is set if one of those answers was ErrAbsenceUnconfirmed.
	IsAbsenceUnconfirmed bool
	Documents            []Incoming
}

// StagedBody is a body received ahead of the transfer that needs it.
type StagedBody struct {
	Revision revtree.RevisionID
	Body     []byte
}
