package replicate

import (
	"reflect"

	"github.com/portmere/coppice/internal/protocol"
)

// An initialPosition is the end of the server's feed that a pull must deliver to have its initial changes.
type initialPosition struct {
	through uint64
	// server is the Hello of the session that reached through.
	server      *protocol.Hello
	isDelivered bool
}

// selectInitialPosition takes the session's first feed end. It returns the undelivered position of an earlier
// session, if the server announced the same completeness then. Otherwise no session that is shorter than the
// transfer of a changing attachment would have its initial changes.
func (s *session) selectInitialPosition(through uint64) *initialPosition {
	position := &initialPosition{through: through, server: s.peer}
	if s.server == nil {
		return position
	}
	if earlier := s.server.initialPosition; earlier == nil || earlier.isDelivered || !hasSameCompleteness(earlier.server, s.peer) {
		s.server.initialPosition = position
	}
	return s.server.initialPosition
}

func hasSameCompleteness(first, second *protocol.Hello) bool {
	return first.GetCurrentEpochID() == second.GetCurrentEpochID() && reflect.DeepEqual(first.Coverage, second.Coverage) &&
		reflect.DeepEqual(first.HeldChannels, second.HeldChannels) && reflect.DeepEqual(first.SentChannels, second.SentChannels)
}

// awaitsLatestChange tells that a document of ClientOptions.NeedsLatestChange may lack a change from before the session.
func (c *checkpointer) awaitsLatestChange() bool {
	if c.options.NeedsLatestChange == nil || c.initialPosition == nil || c.initialPosition.through >= c.firstFeedEnd {
		return false
	}
	for id, through := range c.delivery.pending {
		if through < c.firstFeedEnd && c.options.NeedsLatestChange(id) {
			return true
		}
	}
	return false
}

// recordDelivery reports whether delivery has reached p. Both may be nil.
func (p *initialPosition) recordDelivery(delivery *protocol.Delivery) bool {
	if p == nil || delivery == nil {
		return false
	}
	p.isDelivered = delivery.Through >= p.through
	return p.isDelivered
}
