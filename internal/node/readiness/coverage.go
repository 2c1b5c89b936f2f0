package readiness

import "slices"

// Coverage tells whose data an incomplete hub holds. Incomplete hubs pass it on with their data,
// and are complete once no hub that any of them is linked to can have more. Both lists are sorted.
type Coverage struct {
	// Closed names the hubs whose data it holds together with that of all their sources.
	Closed []string
	// Awaited names the hubs whose data it holds, but which still lacked that of a source.
	Awaited []string
}

// lostCredentialsName, in Coverage.Closed, tells that one of those hubs has lost credentials, which only depots may
// hold now. It is no valid name of a node, and hubs of release 0.4.0 pass it on.
const lostCredentialsName = "*lost"

// needsDepots also holds for a hub with an empty disk, which would otherwise vouch for the peer that it has copied.
func (m *Machine) needsDepots() bool {
	isIntact := !m.hasLostData && !m.isEmpty && !m.isCopy && m.hasCaughtUp
	return m.config.Role == RoleHub && !isIntact && !m.HasCompleteSource() && slices.Contains(m.computeCoverage().Closed, lostCredentialsName)
}

func (m *Machine) computeCoverage() Coverage {
	var closed, awaited []string
	if m.hasPulledEverySource() {
		closed = append(closed, m.config.Name)
	}
	if m.hasLostData && m.config.HoldsCredentials {
		closed = append(closed, lostCredentialsName)
	}
	for _, s := range m.sources {
		for name, coverage := range s.coverages {
			closed = append(closed, coverage.Closed...)
			awaited = append(append(awaited, name), coverage.Awaited...)
		}
	}
	closed, awaited = slices.DeleteFunc(closed, isWitnessEntry), slices.DeleteFunc(awaited, isWitnessEntry)
	awaited = slices.DeleteFunc(awaited, func(name string) bool { return slices.Contains(closed, name) })
	slices.Sort(closed)
	slices.Sort(awaited)
	return Coverage{Closed: slices.Compact(closed), Awaited: slices.Compact(awaited)}
}

// hasPulledEverySource excuses a source that has never answered, unless the database has lost data or is a copy:
// the hubs of a new fleet start one after another.
func (m *Machine) hasPulledEverySource() bool {
	return !m.hasSource(func(s *source) bool {
		isExcused := !m.hasLostData && !m.isCopy && (len(s.coverages) > 0 || s.contact == contactUnreachable && !s.hasAnswered)
		isExcused = isExcused || s.isSelf && !s.hasAnswered
		return !s.isComplete && len(s.coverages) < s.serverCount && !isExcused
	})
}

func (m *Machine) announceCoverage() *Coverage {
	switch {
	case m.phase != phaseServing || m.isCopy || m.witnesses.isActive:
		return new(m.addSharedWait(m.computeCoverage()))
	case m.isEmpty || m.blockReason != "":
		// The hub waits for nobody, but cannot vouch for any other hub's data.
		return &Coverage{Closed: []string{m.config.Name}}
	}
	return nil
}

// hasUntriedServer tells that a server of s, other than the one that has delivered, may hold lost writes of this node.
// A tablet on an empty disk is taken for a new one, whose first catch-up must not cost a session with each upstream, unless a server knows better.
func (m *Machine) hasUntriedServer(s *source) bool {
	mayLackOwnWrites := m.isCopy || m.phase == phaseRecovering && (m.config.Role == RoleDepot || m.isReplacement || m.hasLostData && !m.isEmpty)
	return mayLackOwnWrites && m.config.Role != RoleHub && s.serverCount > 1 && !s.hasTriedEveryServer
}

// isStillAwaited is false for a peer that has delivered and then stopped, if nothing suggests that the database
// lacks documents. After a restart, hasPulledEverySource would excuse that peer too.
func (m *Machine) isStillAwaited(name string) bool {
	return m.phase != phaseChecking || m.isCopy || !m.expiredTimers[TimerRetry] || !m.hasSource(func(s *source) bool {
		_, hasDelivered := s.coverages[name]
		return hasDelivered && !s.round.sawSession && !s.previousRound.sawSession
	})
}

// isCaughtUp requires every source to have delivered or failed, and then either a complete server
// or the data of every hub.
func (m *Machine) isCaughtUp() bool {
	if m.hasSource(m.hasUntriedServer) {
		return false
	}
	// One hub is enough for a depot, which must not wait for another that is silent.
	if m.config.Role == RoleDepot && m.hasSource(func(s *source) bool { return s.isHub && s.isComplete && s.contact == contactDelivered }) {
		return true
	}
	if m.hasContact(contactUnknown) || m.hasContact(contactEstablished) {
		return false
	}
	hasEveryHub := m.hasPulledEverySource() && !slices.ContainsFunc(m.computeCoverage().Awaited, m.isStillAwaited)
	return m.HasCompleteSource() || hasEveryHub && (len(m.sources) == 0 || m.hasSource((*source).isIncomplete))
}
