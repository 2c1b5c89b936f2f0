package replicate

// An Event is a step that only some sessions take. Tests count them to know that they reach each one.
type Event string

// The values of Event.
const (
	EventVerifiedHint  Event = "verified hint"
	EventWrongHint     Event = "wrong hint"
	EventReference     Event = "resolved reference"
	EventRemovalHash   Event = "resolved removal hash"
	EventResend        Event = "resend"
	EventFailedDelta   Event = "failed delta"
	EventChannelDigest Event = "channel digest"
	EventRecentPage    Event = "page from memory"
	// EventConcurrentBatches is a pushed page of several batches.
	EventConcurrentBatches Event = "concurrent batches"
)

// AllEvents lists every Event.
var AllEvents = []Event{EventConcurrentBatches, EventVerifiedHint, EventWrongHint, EventReference, EventRemovalHash, EventResend, EventFailedDelta, EventChannelDigest, EventRecentPage}

func (s *session) countEvent(event Event) {
	if count := s.engine.tuning.CountEvent; count != nil {
		count(event)
	}
}
