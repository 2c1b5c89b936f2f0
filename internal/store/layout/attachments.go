package layout

// Prefixes of the keys that describe references to attachments. They are of KindMetadata, because a repair drops the blob index.
const (
	UpstreamMarkerPrefix = "attachments/upstream/" // SHA-256, id -> length
	MissingMarkerPrefix  = "attachments/missing/"  // SHA-256, id -> length
	RetainedPrefix       = "attachments/retained/" // SHA-256, id -> Unix time
	FormerChannelPrefix  = "attachments/readers/"  // SHA-256, id with its length, channel -> Unix time
	PinPrefix            = "attachments/pin/"      // id with its length, name -> 1
	ReportedLossPrefix   = "attachments/reported/" // SHA-256, id -> 1
)

// BuildAttachmentKey returns the key with one of those prefixes for a reference of the document id.
func (k Keyspace) BuildAttachmentKey(prefix string, sha [32]byte, id string) []byte {
	return append(append(k.AppendKey(nil, KindMetadata, prefix), sha[:]...), id...)
}

// BuildFormerChannelPrefix returns what the keys of FormerChannelPrefix for one reference start with.
func (k Keyspace) BuildFormerChannelPrefix(sha [32]byte, id string) []byte {
	return AppendField(k.BuildAttachmentKey(FormerChannelPrefix, sha, ""), id)
}

// The keys of KindBlob continue with a section. All of them can be rebuilt or done without, so a
// repair drops the whole kind. See journal/attachment-collection.md.
const (
	SectionBytes     = 'b' // nothing -> the sum of SectionFile
	SectionCandidate = 'c' // SHA-256 -> nothing
	SectionFile      = 'f' // SHA-256 -> file size, and the Unix time in milliseconds at which it was stored
	SectionLease     = 'l' // leaseKey -> lease
	SectionPhase     = 'p' // nothing -> the last completed phase of the rebuild
	SectionReference = 'r' // SHA-256, id -> nothing
	SectionStale     = 's' // id -> nothing, for a document that may have stale references
)
