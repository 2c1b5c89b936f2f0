package readiness

import (
	"cmp"
	"slices"
	"strings"
)

// Service is the set of documents that clients may read and edit.
type Service string

// The services. All but ServeNothing allow the creation of documents.
const (
	ServeAll Service = "all"
	// ServeHeld refuses only to say that a document is absent.
	ServeHeld Service = "held"
	// ServeCurrent refuses listings, and the documents of which a later state may be lost.
	ServeCurrent Service = "current"
	ServeNothing Service = "nothing"
)

// AwaitsCatchUp tells whether the database lacks documents, or is asking whether it does.
func (s Service) AwaitsCatchUp() bool { return s == ServeCurrent || s == ServeNothing }

// Admission is the set of credentials that a server may judge by its own records. Every other
// credential gets neither acceptance nor rejection. The node's own admin needs no record.
type Admission string

// The admissions.
const (
	AdmitAll Admission = "all"
	// AdmitKnown excludes credentials whose key or user is unknown.
	AdmitKnown Admission = "known"
	// AdmitDepots lets depots exchange revocations.
	AdmitDepots Admission = "depots"
	AdmitNone   Admission = "none"
)

// AdmitsClients tells whether a valid credential gets its ordinary access.
func (a Admission) AdmitsClients() bool { return a == AdmitAll || a == AdmitKnown }

// Verdict is the output of the machine. It is immutable.
type Verdict struct {
	Documents Service
	// RefusesAbsence tells that the database may lack any document, and not only those that it has lost.
	RefusesAbsence bool
	// AwaitsFirstSync tells that a depot of a fleet was empty, and has not caught up since.
	AwaitsFirstSync bool
	// Credentials is AdmitAll unless Config.HoldsCredentials is set.
	Credentials Admission
	// LacksCredentialRecords tells that a listing of users or credentials could omit some. It is false unless Config.HoldsCredentials is set.
	LacksCredentialRecords bool
	// AdmitsHubReaders lets a hub read the credentials although Credentials excludes it, because
	// the two may be waiting for each other. It may be revoked, so it must write nothing.
	AdmitsHubReaders bool
	// AwaitsWitness tells that no other server has vouched for the hub's disk since its start. IsDiskOld is that of Config.
	AwaitsWitness, IsDiskOld bool
	// AdmitsWitnesses lets depots sync although Documents is ServeNothing.
	AdmitsWitnesses bool
	// AwaitsOtherUpstreams tells that one upstream has delivered, and that a Pull is asking the others.
	AwaitsOtherUpstreams bool
	// IsUp is false while a client does better to wait or to use another server.
	IsUp bool
	// IsFollowing tells that a session has delivered everything and is still open.
	IsFollowing bool
	// Reason continues a sentence that starts with the database's name. It is empty if nothing is refused.
	Reason string
	// Coverage is what a hub announces to other hubs. It is nil if the database is complete.
	Coverage *Coverage
}

// Ready is the verdict on a database that has nobody to wait for.
var Ready = Verdict{Documents: ServeAll, Credentials: AdmitAll, IsUp: true}

// Verdict returns what the database may answer now.
func (m *Machine) Verdict() Verdict {
	verdict := Verdict{
		Documents: m.chooseService(), Credentials: m.chooseAdmission(), IsUp: m.isUp(),
		AwaitsWitness: m.witnesses.isActive, IsDiskOld: m.witnesses.isDiskOld, AdmitsWitnesses: m.admitsWitnesses(),
		Reason: m.explainRefusal(),
	}
	verdict.IsFollowing = m.blockReason == "" && m.hasSource(func(s *source) bool { return s.isFollowing && s.unapplied == "" })
	verdict.LacksCredentialRecords = m.config.HoldsCredentials && (m.phase != phaseServing || m.awaitsFirstCredentials())
	verdict.AwaitsOtherUpstreams = m.hasSource(func(s *source) bool { return s.isPulling && m.hasUntriedServer(s) })
	verdict.AwaitsFirstSync = m.config.HasDepotToken && m.isEmpty && !m.hasCaughtUp
	verdict.RefusesAbsence = m.isCopy || m.isEmpty && verdict.Documents == ServeCurrent
	if m.config.Role == RoleHub {
		verdict.Coverage = m.announceCoverage()
		verdict.AdmitsHubReaders = !verdict.Credentials.AdmitsClients() &&
			(m.phase == phaseAwaitingDepots || m.blockReason != "" || m.hasSource((*source).mayBeWaiting))
	}
	return verdict
}

func (m *Machine) lacksDocuments() bool {
	return m.phase == phaseChecking || m.phase == phaseRecovering || m.witnesses.isActive
}

func (m *Machine) chooseService() Service {
	switch {
	case m.lacksDocuments() && m.config.Role == RoleTablet:
		return ServeCurrent
	case m.lacksDocuments():
		return ServeNothing
	case m.isCopy:
		return ServeHeld
	}
	return ServeAll
}

func (m *Machine) chooseAdmission() Admission {
	switch {
	case !m.config.HoldsCredentials:
		return AdmitAll
	case m.lacksDocuments() || m.blockReason != "":
		return AdmitNone
	case m.phase == phaseAwaitingDepots:
		return AdmitDepots
	case !m.hasCaughtUp:
		return AdmitKnown
	}
	return AdmitAll
}

// awaitsFirstCredentials holds on a depot of a fleet that has no key yet, and so can judge no token.
func (m *Machine) awaitsFirstCredentials() bool {
	return m.config.HoldsCredentials && m.config.HasDepotToken && m.isEmpty
}

func (m *Machine) isUp() bool {
	if m.phase == phaseServing {
		// The sync of a manual link is requested once the node is up.
		return m.blockReason == "" && !m.witnesses.isActive && (!m.awaitsFirstCredentials() || m.config.IsManual)
	}
	isTrying := m.hasContact(contactEstablished) || m.hasContact(contactUnknown) && !m.config.IsManual
	return m.config.Role == RoleTablet && !isTrying
}

func (m *Machine) explainRefusal() string {
	switch {
	case m.blockReason != "":
		return "cannot receive revocations: " + m.blockReason
	case m.phase == phaseRecovering:
		return "is old or empty, and is catching up from its upstream or peers" + m.explainWait()
	case m.phase == phaseChecking:
		return "is asking its upstream or peers whether it is old or empty" + m.explainWait()
	case m.phase == phaseAwaitingDepots:
		return "is old, and is catching up on the revocations that depots hold; 'coppice override-recovery' ends the wait"
	case m.witnesses.isActive:
		return m.explainWitnessWait()
	case m.isCopy:
		return "was copied, and has not caught up since"
	case m.chooseAdmission() == AdmitKnown:
		return "has not caught up since it was created" + m.explainWait()
	}
	return ""
}

func (m *Machine) explainWait() string {
	var causes []string
	for _, s := range m.sources {
		if s.failureReason != "" {
			causes = append(causes, s.failureReason)
		}
	}
	if awaited := m.computeCoverage().Awaited; m.config.Role == RoleTablet && m.hasSource((*source).isIncomplete) {
		causes = append(causes, "every server that answers may lack documents")
	} else if m.hasSource((*source).isIncomplete) && (m.phase != phaseServing || !m.witnesses.isActive) {
		awaited = slices.DeleteFunc(awaited, func(name string) bool { return name == m.config.Name })
		causes = append(causes, "no hub that answers is complete, so every hub must answer, including the peers of "+
			cmp.Or(strings.Join(awaited, ", "), m.config.Name))
	}
	if m.otherReplicas.hasStarted && m.needsOtherReplicas() {
		causes = append(causes, "a hub that the shard has left may still hold a replica, which it must upload")
	}
	if len(causes) == 0 {
		return ""
	}
	return " (" + strings.Join(causes, "; ") + ")"
}
