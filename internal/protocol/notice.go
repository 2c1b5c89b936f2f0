package protocol

// MaxListedRefusals bounds the list of an Acknowledgement.
const MaxListedRefusals = 4096

// GetRefusalLimit returns the length of the longest list of refusals for the client that sent m. A depot
// needs every ID: it cannot tell which of its clients an unlisted refusal concerns, and must tell all.
func (m *Hello) GetRefusalLimit() int {
	if m.Role == "depot" {
		return MaxDeferred
	}
	return MaxListedRefusals
}

// TruncateRefusals returns the leading entries that leave room for the other fields of a control message.
func TruncateRefusals(entries []Deferral) []Deferral {
	const lengthPrefixBytes = 4
	remainingBytes := MaxControlBytes - 1<<20
	for index, entry := range entries {
		if remainingBytes -= len(entry.ID) + len(entry.Reason) + lengthPrefixBytes; remainingBytes < 0 {
			return entries[:index]
		}
	}
	return entries
}

// Notice tells a client what keeps it from being caught up although its session is. It supersedes
// earlier ones.
type Notice struct {
	// Refused lists documents that the server accepted and its own upstream refused. There may be
	// UnlistedRefusalCount more.
	Refused              []Deferral
	UnlistedRefusalCount uint64
	// RelayPath holds the epochs of the nodes that relayed the refusals, so that none circulates.
	RelayPath []uint64
	// UnsubscribedChannels lists the first of the UnsubscribedCount channels that the client's
	// credential names and that the client does not pull.
	UnsubscribedChannels []string
	UnsubscribedCount    uint64
	// WritableHashes has the XXH3 hashes of the IDs of further refused
	// documents, which the client may write but is not known to hold or read.
	WritableHashes []uint64
	// UnlistedPendingCount counts the documents beyond Refused that have changed since their refusal. OmitsHashes tells
	// that WritableHashes is truncated.
	UnlistedPendingCount uint64
	OmitsHashes          bool
}

func (*Notice) messageType() messageType { return typeNotice }

func (m *Notice) transcode(c *codec) {
	const maxRelayPathLength = 256
	transcodeList(c, &m.Refused, MaxDeferred, transcodeDeferred)
	c.transcodeVarint(&m.UnlistedRefusalCount)
	transcodeList(c, &m.RelayPath, maxRelayPathLength, (*codec).transcodeFixed64)
	transcodeList(c, &m.UnsubscribedChannels, MaxChannels, (*codec).transcodeText)
	c.transcodeVarint(&m.UnsubscribedCount)
	isTruncated := m.UnlistedPendingCount > 0 || m.OmitsHashes
	if c.hasTrailer(len(m.WritableHashes) > 0 || isTruncated) {
		transcodeList(c, &m.WritableHashes, MaxDeferred, (*codec).transcodeFixed64)
	}
	if c.hasTrailer(isTruncated) {
		c.transcodeVarint(&m.UnlistedPendingCount)
		c.transcodeFlags(&m.OmitsHashes)
	}
}
