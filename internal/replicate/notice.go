package replicate

import (
	"github.com/portmere/coppice/internal/protocol"
)

// StatusCallbacks exchange what a node needs to report a true status. Each is optional.
type StatusCallbacks struct {
	// OnSubscribe reports the peer's checkpoint in this node's whole feed.
	OnSubscribe func(position uint64)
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
	if s.options.StartNotices != nil && s.hasCapability(protocol.CapabilityNotices) {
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
	if !s.isClient || !s.hasCapability(protocol.CapabilityNotices) {
		return newUnexpectedError(m)
	}
	if s.options.OnNotice != nil {
		s.options.OnNotice(m)
	}
	s.updateProgress(func(p *Progress) { p.hasRelayedRefusals = len(m.Refused) > 0 || m.UnlistedRefusalCount > 0 })
	return nil
}

func (s *session) reportSubscribe(m *protocol.Subscribe) {
	if s.options.OnSubscribe != nil && len(m.Cursors) == 1 && m.Cursors[0].Channel == "" {
		s.options.OnSubscribe(m.Cursors[0].After)
	}
}
