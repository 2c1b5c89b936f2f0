package replicate

// An Event is a step that only some sessions take. Tests count them to know that they reach each one.
type Event string

// The values of Event.
const (
	EventVerifiedHint     Event = "verified hint"
	EventWrongHint        Event = "wrong hint"
	EventManifest         Event = "manifest"
	EventStalePosition    Event = "stale position"
	EventReference        Event = "resolved reference"
	EventRemovalHash      Event = "resolved removal hash"
	EventResend           Event = "resend"
	EventFailedDelta      Event = "failed delta"
	EventWideDelta        Event = "delta of a wide document"
	EventChannelDigest    Event = "channel digest"
	EventRecentPage       Event = "page from memory"
	EventAbbreviatedPaths Event = "abbreviated paths"
	EventStandby          Event = "standby connection"
	EventStandbyMove      Event = "move to a standby"
	EventStandbySync      Event = "standby sync"
	// EventConcurrentBatches is a pushed page of several batches.
	EventConcurrentBatches Event = "concurrent batches"
)

// AllEvents lists every Event.
var AllEvents = []Event{EventConcurrentBatches, EventVerifiedHint, EventWrongHint, EventManifest, EventStalePosition, EventReference, EventRemovalHash, EventResend, EventFailedDelta, EventWideDelta, EventChannelDigest, EventRecentPage, EventAbbreviatedPaths, EventStandby, EventStandbyMove, EventStandbySync}

func (s *session) countEvent(event Event) {
	if count := s.engine.tuning.CountEvent; count != nil {
		count(event)
	}
}
