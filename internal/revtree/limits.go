package revtree

import "errors"

// Limits on one revision.
const (
	// MaxGeneration is the largest integer that JavaScript clients represent exactly.
	MaxGeneration = 1<<53 - 1
	// MaxHashLength is the length limit of a revision hash, in bytes.
	MaxHashLength = 128
	// MaxPathLength limits revs_limit and the number of ids in a supplied path.
	MaxPathLength = 100_000
	// MaxLeafChannels limits the channels of one revision.
	MaxLeafChannels = 1024
	// MaxAttachments limits the attachments of one revision.
	MaxAttachments = 10_000
	// MaxTextLength limits a channel name, attachment name or content type, in bytes.
	MaxTextLength = 4096

	maxCounter = 1 << 62
)

// Limits on one document. Options.MaxSize allows a mutation some multiple of them.
const (
	MaxLeaves               = 50_000
	MaxVersionVectorEntries = 100_000
	MaxChannelHistory       = 4096
	// MaxMetadataBytes limits the channels, attachment metadata and dots of all leaves.
	MaxMetadataBytes = 8 << 20

	// MergeLimitFactor times each limit is the largest state that can be decoded.
	MergeLimitFactor = 16
	// ceilingFactor caps Options.MaxSize. It leaves room for the version vector entries that no limit refuses.
	ceilingFactor = MergeLimitFactor - 1
)

// DefaultRevsLimit is the number of path ids that a leaf keeps by default.
const DefaultRevsLimit = 1000

var (
	// ErrInvalidRevision reports a malformed revision id, path or leaf.
	ErrInvalidRevision = errors.New("invalid revision")
	// ErrConflict reports an edit whose parent is not a current leaf.
	ErrConflict = errors.New("document update conflict")
	// ErrLimitExceeded reports a write or merge beyond one of this package's limits.
	ErrLimitExceeded = errors.New("limit exceeded")
	// ErrInvalidEncoding reports bytes that are not a valid state, have set or transfer.
	ErrInvalidEncoding = errors.New("invalid encoding")
	// ErrMissingBody reports a new leaf without a body.
	ErrMissingBody = errors.New("missing revision body")
	// ErrPathsOmitted reports a transfer without bodies and paths, of which no body is missing.
	// The receiver requests the document again with AppendStagedHaveSet.
	ErrPathsOmitted = errors.New("the transfer omits its paths")
	// ErrStaleHaveSet reports a transfer that cannot be applied to the receiver's
	// current state. The receiver requests the document again with a new have set.
	ErrStaleHaveSet = errors.New("stale have set")
)
