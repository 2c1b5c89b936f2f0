package readiness

import (
	"slices"
)

type contact int

const (
	contactUnknown contact = iota
	contactUnreachable
	contactEstablished
	contactDelivered
)

// source is the state of one list of interchangeable servers.
type source struct {
	serverCount int

	contact                  contact
	hasAnswered, isFollowing bool
	failureReason            string
	// revocationReason is that of a CauseRevoked, until the source accepts the credential or is itself revoked.
	revocationReason string
	// unapplied is that of the latest Delivered.
	unapplied string
	// round describes the running pass over the servers, and previousRound the one before it.
	round, previousRound round
	// resetRoundCount is the number of rounds that have seen CauseReset.
	resetRoundCount int

	// isComplete tells that a complete server has delivered. coverages holds what incomplete ones
	// announced before they did, by name.
	isComplete bool
	coverages  map[string]Coverage

	// isSelf tells that the source's address has led to this node.
	isSelf    bool
	isHub     bool
	isPulling bool
	pullCount int
	// hasTriedEveryServer tells that each server has delivered or was unreachable since the recovery began.
	hasTriedEveryServer bool
	passCount           int
}

// recordPass follows an attempt with each server, of which one has delivered.
func (s *source) recordPass(isInterrupted bool) {
	s.passCount++
	s.hasTriedEveryServer = s.hasTriedEveryServer || !isInterrupted || s.passCount >= maxInterruptedPasses
}

type round struct {
	sawSession, sawReset, sawUnready, sawUnavailable bool
	// sawInterruption tells that a server has accepted a session, which has failed before its delivery.
	sawInterruption bool
	denialReason    string
}

func (s *source) markUnreachable() {
	s.isFollowing = false
	if s.contact != contactDelivered {
		s.contact = contactUnreachable
	}
}

func (s *source) isIncomplete() bool { return !s.isComplete && len(s.coverages) > 0 }

// isReachable tells whether a server has responded in the running round or the one before it.
func (s *source) isReachable() bool {
	return s.round.sawSession || s.previousRound.sawSession || s.previousRound.sawUnready
}

func (s *source) mayBeWaiting() bool {
	return s.round.sawUnready || s.previousRound.sawUnready || s.contact == contactDelivered && !s.isComplete
}

func (m *Machine) hasSource(matches func(*source) bool) bool {
	return slices.ContainsFunc(m.sources, matches)
}

func (m *Machine) hasContact(expected contact) bool {
	return m.hasSource(func(s *source) bool { return s.contact == expected })
}

// HasCompleteSource tells whether a complete server has delivered.
func (m *Machine) HasCompleteSource() bool {
	return m.hasSource(func(s *source) bool { return s.isComplete })
}

func (m *Machine) isFollowing() bool {
	return m.hasSource(func(s *source) bool { return s.isFollowing })
}
