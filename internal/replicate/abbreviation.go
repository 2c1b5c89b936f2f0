package replicate

import "github.com/portmere/coppice/internal/protocol"

// abbreviatesPaths tells that the peer is a tablet to which fingerprints suffice for the older ancestors of a leaf.
func (s *session) abbreviatesPaths() bool {
	return s.peer.Role == tabletRole && s.local.Role != tabletRole && s.hasCapability(protocol.CapabilityVersion6) && !s.peer.NeedsWholeIDs && !s.database.NeedsWholeIDs()
}

func (s *session) isBetweenServers() bool {
	return s.local.Role != tabletRole && s.peer.Role != tabletRole
}

// noteWholeIDs follows each Hello and Acknowledgement, so that a server learns of a stock peer during a long session too.
func (s *session) noteWholeIDs(peerNeedsWholeIDs bool) {
	if peerNeedsWholeIDs && s.isBetweenServers() {
		_ = s.database.NotePeerNeedsWholeIDs() // The next acknowledgement repeats it.
	}
}
