package layout

// Kinds of catalog keys.
const (
	KindBackupTime      = 'b' // Unix time; only in a backup, since format 4
	KindDatabaseName    = 'd' // name -> keyspace
	KindMigratedVersion = 'g' // the version for which generation.migrate has run
	KindLastKeyspace    = 'n'
	KindProfile         = 'p' // store.StoredProfile, since format 4
	KindUUID            = 'u'
	KindVersion         = 'v'
)

// Kinds of database keys. Each has a row in databaseKinds.
const (
	KindBlob            = 'A' // section, suffix -> see the sections of the blob index
	KindAcknowledged    = 'E' // id -> checksum, the entries of a tablet's own writers that a server had acknowledged before its latest edits
	KindFingerprints    = 'F' // id, block, page path -> checksum, sequence of the last addition, fingerprints
	KindAncestryGaps    = 'G' // id -> checksum, the ancestors that neither paths nor fingerprints list, retention marks
	KindHistory         = 'H' // id, generation, key of the change -> checksum, whether it is forwarded, history record
	KindOwnWriter       = 'O' // writer id -> 1, for each with which a tablet has edited
	KindIndexEntry      = 'Q' // index id, position -> length of the id, channels
	KindStagedItem      = 'T' // id, namespace, group, name -> time, length of the content under KindStaged
	KindWide            = 'W' // id, part, suffix -> checksummed value
	KindAttached        = 'a' // id -> nothing, for each document with FlagAttachments
	KindCodebook        = 'b' // codebook.ID -> codebook; only formats 1 and 2 add them
	KindChannel         = 'c' // channel, sequence -> entry; the empty channel is the whole feed
	KindHistoryLog      = 'h' // position -> checksum, time, origin, the keys of KindHistory of one commit
	KindPointer         = 'i' // id -> header
	KindSalvagedPointer = 'j' // a pointer of the damaged engine, only during a rebuild
	KindRefetch         = 'k' // id -> version vector
	KindLocal           = 'l' // namespace, id -> version, write count, body
	KindMetadata        = 'm' // key -> value
	KindCounters        = 'n'
	KindIndexState      = 'q' // index id -> next record key of the build, definition
	KindRecord          = 'r' // locality key, sequence -> record
	KindSettings        = 's'
	KindStaged          = 't' // namespace, id, revision -> time, body
	KindCurrentChannels = 'u' // unused since format 3
	KindConflict        = 'x' // channel, id -> nothing; the empty channel lists every conflict
)

// KindProperties tell a repair and a check how to treat the database keys of one kind.
type KindProperties struct {
	// IsDerived keys depend on the records, and a repair discards them.
	IsDerived bool
	// IsCounted keys have a number that follows from the pointers, which a check verifies.
	IsCounted bool
}

// databaseKinds has a row for every kind, so two kinds with the same byte do not compile.
var databaseKinds = [256]KindProperties{
	KindAcknowledged:    {IsDerived: true},
	KindAncestryGaps:    {IsDerived: true},
	KindAttached:        {IsDerived: true, IsCounted: true},
	KindCurrentChannels: {},
	KindBlob:            {IsDerived: true},
	KindChannel:         {IsDerived: true, IsCounted: true},
	KindCodebook:        {},
	KindConflict:        {IsDerived: true, IsCounted: true},
	KindCounters:        {},
	KindFingerprints:    {},
	KindHistory:         {},
	KindHistoryLog:      {},
	KindIndexEntry:      {IsDerived: true},
	KindIndexState:      {IsDerived: true},
	KindLocal:           {},
	KindMetadata:        {},
	KindOwnWriter:       {},
	KindPointer:         {IsDerived: true},
	KindRefetch:         {},
	KindRecord:          {IsCounted: true},
	KindSalvagedPointer: {},
	KindSettings:        {},
	KindStaged:          {},
	KindStagedItem:      {},
	KindWide:            {},
}

// GetKindProperties returns the properties of a kind of database key.
func GetKindProperties(kind byte) KindProperties { return databaseKinds[kind] }

// DecodeKind returns the kind of key.
func DecodeKind(key []byte) byte { return key[KeyPrefixLength-1] }
