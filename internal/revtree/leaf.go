package revtree

// Digest identifies a state's leaves, dots, version vector, channel history and routing state, but not
// its paths. It is 0 only for the empty state.
type Digest uint64

// Attachment refers to a content-addressed blob.
type Attachment struct {
	Name             string
	ContentType      string
	Length           int64
	SHA256           [32]byte
	MD5              [16]byte
	RevisionPosition uint64 // the generation that last changed the attachment
	// RequiresProof tells that a server has accepted the reference without the content, so the blob of another
	// document must not satisfy it. Like RevisionPosition, it is outside the revision id and the Digest.
	RequiresProof bool
}

// Leaf is a revision that no write has extended. A leaf returned by a State,
// and the slices of a leaf given to one, must not be modified.
type Leaf struct {
	ID          RevisionID
	Deleted     bool
	Dots        []Dot        // sorted by Writer, one per writer; assigned by State
	Channels    []string     // sorted, distinct; derived from Body
	Attachments []Attachment // sorted by Name, distinct
	Body        []byte       // compact JSON object; nil if not loaded or not sent
}
