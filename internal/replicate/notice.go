package replicate

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/portmere/coppice/internal/protocol"
)

// noticeReasons has the texts of the codes that a Notice has in place of the upstream's. A node of release 0.4.0 compares them.
var noticeReasons = map[protocol.ReasonCode]string{
	protocol.ReasonWithheld:            "refused by the server's upstream; the server's status has the reason",
	protocol.ReasonChangedSinceRefusal: "the server's upstream has refused an earlier state, and has not answered the current one",
	protocol.ReasonUnverified:          "the server's upstream has refused more documents than the server can name, perhaps also this one",
}

// NewNoticeEntry takes ReasonWithheld, ReasonChangedSinceRefusal or ReasonUnverified as code.
func NewNoticeEntry(id string, code protocol.ReasonCode) Deferral {
	return Deferral{ID: id, Reason: noticeReasons[code], Code: code}
}

// StatusCallbacks exchange what a node needs to report a true status. Each is optional.
type StatusCallbacks struct {
	// OnSubscribe reports the peer's checkpoint in this node's whole feed.
	OnSubscribe func(position uint64)
	// OnIntactHistory precedes Options.OnHello on a client whose checkpoint is valid in the server's feed.
	OnIntactHistory func()
	// OnUploadDropped reports that a client has dropped edits which it had uploaded, because of the server's change at sequence.
	OnUploadDropped func(server *protocol.Hello, sequence uint64)
	// OnNotice reports each notice of a server. The first precedes every acknowledgement.
	OnNotice func(*protocol.Notice)
	// StartNotices runs on a server whose client accepts notices, and must send the first before it
	// returns. send does not block, and fails if the client has stopped reading.
	StartNotices func(client *protocol.Hello, send func(*protocol.Notice) error)
	// OnUnconfirmedRemovals reports, on a server, documents that the client must keep although they are
	// outside its channels. A notice that it sends precedes the removals.
	OnUnconfirmedRemovals func(ids []string)
}

func (s *session) startNotices() {
	if s.options.StartNotices != nil {
		s.options.StartNotices(s.peer, func(notice *protocol.Notice) error { return tryEnqueue(s.outbox, notice) })
	}
}

func (s *session) reportUnconfirmedRemovals(replies []protocol.Document) {
	var ids []string
	for index := range replies {
		if reply := &replies[index]; reply.Kind == protocol.KindRemoval && !reply.Confirmed {
			ids = append(ids, reply.ID)
		}
	}
	if len(ids) > 0 && s.options.OnUnconfirmedRemovals != nil {
		s.options.OnUnconfirmedRemovals(ids)
	}
}

func (s *session) handleNotice(m *protocol.Notice) error {
	if !s.isClient {
		return newUnexpectedError(m)
	}
	if err := s.resolveWritableHashes(m); err != nil {
		return err
	}
	if err := s.addUnverifiedEdits(m); err != nil {
		return err
	}
	if s.options.OnNotice != nil {
		s.options.OnNotice(m)
	}
	s.updateProgress(func(p *Progress) {
		p.hasRelayedRefusals = len(m.Refused) > 0 || m.UnlistedRefusalCount+m.UnlistedPendingCount > 0
	})
	return nil
}

// resolveWritableHashes adds to m.Refused the documents of m.WritableHashes that this node holds.
func (s *session) resolveWritableHashes(m *protocol.Notice) error {
	if len(m.WritableHashes) == 0 {
		return nil
	}
	slices.Sort(m.WritableHashes)
	ids, err := s.database.ListHeldIDs(func(id string) bool {
		_, found := slices.BinarySearch(m.WritableHashes, xxh3.HashString(id))
		return found
	})
	for _, id := range ids {
		m.Refused = append(m.Refused, protocol.Deferral(NewNoticeEntry(id, protocol.ReasonWithheld)))
	}
	return err
}

// addUnverifiedEdits adds to m.Refused the hidden edits of this node, if m omits hashes that may be theirs.
func (s *session) addUnverifiedEdits(m *protocol.Notice) error {
	if !m.OmitsHashes {
		return nil
	}
	isListed := make(map[string]bool, len(m.Refused))
	for _, entry := range m.Refused {
		isListed[entry.ID] = true
	}
	ids, err := s.database.ListHiddenEdits()
	for _, id := range ids {
		if !isListed[id] {
			m.Refused = append(m.Refused, protocol.Deferral(NewNoticeEntry(id, protocol.ReasonUnverified)))
		}
	}
	return err
}

// reportIntactHistory takes the server's Hello before the session is established.
func (s *session) reportIntactHistory(peer *protocol.Hello) {
	if s.options.OnIntactHistory == nil || s.proposal == nil {
		return
	}
	// A hint has no checkpoint.
	if index := s.proposal.message.Select(peer.Epochs); index >= 0 && s.proposal.checkpoints[index] != nil {
		s.options.OnIntactHistory()
	}
}

func (s *session) reportSubscribe(m *protocol.Subscribe) {
	if s.options.OnSubscribe != nil && len(m.Cursors) == 1 && m.Cursors[0].Channel == "" {
		s.options.OnSubscribe(m.Cursors[0].After)
	}
}
