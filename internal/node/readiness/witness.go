package readiness

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// reconnectWindow exceeds the longest delay between a depot's attempts to connect.
	reconnectWindow = 4500 * time.Millisecond
	// silenceTimeout counts toward reconnectWindow, because a depot that gets 503 meanwhile retries within 2 s.
	silenceTimeout = 2 * time.Second
	// maxWindowPullDelay lets a peer's evidence of an old disk arrive before the reconnectWindow ends.
	maxWindowPullDelay = 100 * time.Millisecond

	// Hubs that all await a witness share one wait through their Coverage. depotPrefix and a name is in Closed once the hub
	// holds that depot's upload, and else in Awaited. oldDiskName is in Closed. No valid name of a node starts with "*".
	depotPrefix = "*depot/"
	oldDiskName = "*old"
	// unlistedDepotName is in Closed for Config.MayHaveUnlistedDepot.
	unlistedDepotName = "*unlisted"
)

// A witnessWait keeps a hub from serving after a start, because it cannot tell a volume snapshot from its own disk.
// The delivery of one complete hub ends it, and so do the uploads of all depots. If no witness finds the disk old, the answers
// of those that connect within reconnectWindow are enough, so that neither an absent nor a slow one stops the hub.
// If the disk is old, the complete hub may lack the lost changes too, so it stands only for the depots that do not connect.
type witnessWait struct {
	isActive, isDiskOld bool
	// uploadedNames holds the depots that have uploaded to this hub.
	uploadedNames []string
	// hasHubUpload tells that an incomplete hub has uploaded, and hasCompleteUpload that a complete one has.
	hasHubUpload, hasCompleteUpload bool
	// uploadCount is the number of running uploads of depots. needsAnotherWindow tells that one has failed
	// since the window opened, or that the first has begun after it.
	uploadCount        int
	needsAnotherWindow bool
	// hasAnswer tells that a server with data from before the start has compared that with the disk.
	hasAnswer    bool
	isWindowOpen bool
	// seenEpochIDs holds those of PeerSeen.
	seenEpochIDs []uint64
	// elapsedWindow is the part of the first reconnectWindow that has passed in the wait for a silent peer.
	elapsedWindow time.Duration
}

// WitnessAnswered reports that a client has accepted the hub's Hello, and has the disk of its previous session.
type WitnessAnswered struct{ Name string }

// WitnessUploaded reports that another server has uploaded everything that it held at its Hello.
type WitnessUploaded struct {
	Name  string
	IsHub bool
	// HasCaughtUp tells that its data precedes the session. A depot that has only used other hubs then counts as an answer.
	// A hub without it awaits a witness itself.
	HasCaughtUp bool
}

// UploadStarted reports that the hub has admitted a depot. One UploadEnded follows it.
type UploadStarted struct{}

// UploadEnded reports that the depot has offered everything that it held at its Hello, or else that its session has ended.
type UploadEnded struct{ IsInterrupted bool }

func (UploadStarted) apply(m *Machine) {
	w := &m.witnesses
	w.uploadCount++
	w.needsAnotherWindow = w.needsAnotherWindow || !w.isWindowOpen && len(w.uploadedNames) == 0
}

func (e UploadEnded) apply(m *Machine) {
	m.witnesses.uploadCount--
	m.witnesses.needsAnotherWindow = m.witnesses.needsAnotherWindow || e.IsInterrupted
}

// PeerSeen reports to the credentials that another hub has answered while a database awaits a witness. That
// hub may end the wait, so its revocations must arrive first.
// It counts once for each EpochID, because a hub that is no source of this one never delivers.
type PeerSeen struct{ EpochID uint64 }

func (e PeerSeen) apply(m *Machine) {
	if !m.config.SkipsSilentPeers || m.hasContact(contactDelivered) || slices.Contains(m.witnesses.seenEpochIDs, e.EpochID) {
		return
	}
	m.witnesses.seenEpochIDs = append(m.witnesses.seenEpochIDs, e.EpochID)
	for _, s := range m.sources {
		if s.contact == contactUnreachable {
			s.contact = contactUnknown
		}
	}
	if m.phase == phaseServing && len(m.sources) > 0 {
		m.phase = phaseChecking
	}
}

// RollbackReported reports that a depot has seen a later state of the database. It precedes the other events of that depot.
type RollbackReported struct{}

func (e WitnessAnswered) apply(m *Machine) {
	if slices.Contains(m.config.Witnesses, e.Name) {
		m.recordWitnessAnswer()
	}
}

func (m *Machine) recordWitnessAnswer() {
	// The hub may have been unreachable during an earlier window. One that recovers admits no depot yet.
	if w := &m.witnesses; w.isActive && !w.isWindowOpen && !w.hasAnswer && m.phase != phaseRecovering {
		m.openReconnectWindow()
	}
	m.witnesses.hasAnswer = true
}

func (e WitnessUploaded) apply(m *Machine) {
	w := &m.witnesses
	switch {
	// Beside a session of this hub, the upload may have run in that one, before the peer was complete. The next Pull decides.
	case e.IsHub && e.HasCaughtUp && !m.hasSource(func(s *source) bool { return s.contact >= contactEstablished && s.isReachable() }):
		w.hasCompleteUpload = true
	case e.IsHub:
		w.hasHubUpload = true
	case !slices.Contains(w.uploadedNames, e.Name):
		w.uploadedNames = append(w.uploadedNames, e.Name)
	}
	if e.IsHub || e.HasCaughtUp {
		m.recordWitnessAnswer()
	}
}

// A sharedWait unites the witnessWait of this hub with those of the incomplete hubs whose data it holds.
type sharedWait struct {
	// absentNames and uploadedNames are sorted and disjoint. depotCount includes no depot that no hub awaits.
	absentNames, uploadedNames      []string
	depotCount                      int
	isDiskOld, mayHaveUnlistedDepot bool
}

// awaitsDepot also holds until the first upload, if no hub knows which depots have the changes that an old disk lacks.
func (w sharedWait) awaitsDepot() bool {
	return len(w.absentNames) > 0 || w.isDiskOld && w.mayHaveUnlistedDepot && len(w.uploadedNames) == 0
}

func isWitnessEntry(name string) bool {
	return name == oldDiskName || name == unlistedDepotName || strings.HasPrefix(name, depotPrefix)
}

func appendDepotNames(names, entries []string) []string {
	for _, entry := range entries {
		if name, isDepot := strings.CutPrefix(entry, depotPrefix); isDepot {
			names = append(names, name)
		}
	}
	return names
}

func (m *Machine) computeSharedWait() sharedWait {
	wait := sharedWait{absentNames: slices.Clone(m.config.Witnesses), uploadedNames: slices.Clone(m.witnesses.uploadedNames), isDiskOld: m.witnesses.isDiskOld}
	wait.mayHaveUnlistedDepot = m.config.MayHaveUnlistedDepot
	for _, s := range m.sources {
		for _, coverage := range s.coverages {
			wait.absentNames, wait.uploadedNames = appendDepotNames(wait.absentNames, coverage.Awaited), appendDepotNames(wait.uploadedNames, coverage.Closed)
			wait.isDiskOld = wait.isDiskOld || slices.Contains(coverage.Closed, oldDiskName)
			wait.mayHaveUnlistedDepot = wait.mayHaveUnlistedDepot || slices.Contains(coverage.Closed, unlistedDepotName)
		}
	}
	slices.Sort(wait.absentNames)
	slices.Sort(wait.uploadedNames)
	wait.absentNames, wait.uploadedNames = slices.Compact(wait.absentNames), slices.Compact(wait.uploadedNames)
	wait.depotCount = len(wait.absentNames)
	wait.absentNames = slices.DeleteFunc(wait.absentNames, func(name string) bool { return slices.Contains(wait.uploadedNames, name) })
	return wait
}

// addSharedWait returns coverage with the entries that computeSharedWait reads on another hub.
func (m *Machine) addSharedWait(coverage Coverage) Coverage {
	if !m.witnesses.isActive {
		return coverage
	}
	wait := m.computeSharedWait()
	for _, name := range wait.absentNames {
		coverage.Awaited = append(coverage.Awaited, depotPrefix+name)
	}
	for _, name := range wait.uploadedNames {
		coverage.Closed = append(coverage.Closed, depotPrefix+name)
	}
	if wait.isDiskOld {
		coverage.Closed = append(coverage.Closed, oldDiskName)
	}
	if wait.mayHaveUnlistedDepot {
		coverage.Closed = append(coverage.Closed, unlistedDepotName)
	}
	slices.Sort(coverage.Closed)
	slices.Sort(coverage.Awaited)
	return coverage
}

func (RollbackReported) apply(m *Machine) {
	if m.witnesses.isActive {
		m.markDiskOld()
	}
}

// markDiskOld starts the wait if the disk lists no witness, so it must precede the first session of a depot.
func (m *Machine) markDiskOld() {
	if w := &m.witnesses; !w.isDiskOld && m.config.Role == RoleHub && !m.config.HoldsCredentials && !m.config.IsManual {
		w.isActive, w.isDiskOld = true, true
		m.addAction(StoreOldDisk{true})
	}
}

func (m *Machine) openReconnectWindow() {
	m.witnesses.isWindowOpen, m.witnesses.needsAnotherWindow = true, false
	m.addAction(StartTimer{TimerReconnects, reconnectWindow - m.witnesses.elapsedWindow})
	m.witnesses.elapsedWindow = 0
}

// skipSilentPeers treats a peer that has neither answered nor failed as unreachable. Its dial continues.
func (m *Machine) skipSilentPeers() {
	if !m.expiredTimers[TimerSilence] || len(m.witnesses.seenEpochIDs) > 0 && !m.hasContact(contactDelivered) {
		return
	}
	for _, s := range m.sources {
		if s.contact == contactUnknown && s.round == (round{}) && s.previousRound == (round{}) {
			s.markUnreachable()
			m.witnesses.elapsedWindow = silenceTimeout
		}
	}
}

// admitsWitnesses is false while a peer may still end the wait. Depots then do better to use that peer.
func (m *Machine) admitsWitnesses() bool {
	return m.witnesses.isActive && m.phase == phaseServing && !m.hasSource(func(s *source) bool { return s.contact == contactEstablished && !s.isIncomplete() })
}

func (m *Machine) advanceWitnessWait() {
	w := &m.witnesses
	if !w.isActive {
		return
	}
	hasPeerData := m.hasSource((*source).isIncomplete)
	hasEveryPeer := hasPeerData && !m.hasSource(func(s *source) bool { return !s.isIncomplete() })
	hasCompletePeer := m.HasCompleteSource() || w.hasCompleteUpload
	// A peer's Hello has evidence of an old disk that its report, which needs an earlier session of its own, may lack.
	hasEvidence := len(m.sources) == 0 || m.hasSource(func(s *source) bool { return s.contact >= contactEstablished })
	switch wait := m.computeSharedWait(); {
	case hasCompletePeer && hasEvidence && !w.isDiskOld:
		m.endWitnessWait()
	case m.phase != phaseServing, wait.isDiskOld && w.uploadCount > 0:
	// An old disk may not list every depot.
	case len(wait.absentNames) == 0 && (wait.depotCount > 0 || hasEveryPeer && !wait.isDiskOld):
		m.endWitnessWait()
	case w.isWindowOpen:
	case !m.expiredTimers[TimerReconnects], wait.isDiskOld && w.needsAnotherWindow:
		m.openReconnectWindow()
	case hasCompletePeer, (w.hasAnswer || hasPeerData) && !wait.isDiskOld, (w.hasHubUpload || hasPeerData) && !wait.awaitsDepot():
		m.endWitnessWait()
	}
}

func (m *Machine) endWitnessWait() {
	if m.witnesses.isDiskOld {
		m.addAction(StoreOldDisk{false})
	}
	m.witnesses.isActive, m.witnesses.isDiskOld = false, false
}

func (m *Machine) explainWitnessWait() string {
	wait := m.computeSharedWait()
	reason := "has restarted, and waits for another hub or a depot to show that its disk is current"
	if wait.isDiskOld && (len(wait.absentNames) == 0 || m.HasCompleteSource()) {
		reason = "is old or empty, and waits for the uploads of the depots that reach it"
	} else if wait.isDiskOld {
		reason = fmt.Sprintf("is old, and waits for another hub or for the uploads of %d of its %d depots", len(wait.absentNames), wait.depotCount)
	}
	return reason + m.explainWait() + "; 'coppice override-recovery' ends the wait"
}
