package readiness

import (
	"fmt"
	"slices"
	"time"
)

// reconnectWindow exceeds the longest delay between a depot's attempts to connect.
const reconnectWindow = 4500 * time.Millisecond

// A witnessWait keeps a hub from serving after a start, because it cannot tell a volume snapshot from its own disk.
// The delivery of one hub ends it, and so do the uploads of all depots. If no witness finds the disk old, the answers
// of those that connect within reconnectWindow are enough, so that neither an absent nor a slow one stops the hub.
type witnessWait struct {
	isActive, isDiskOld bool
	// absentNames holds those of Config.Witnesses that have not uploaded.
	absentNames []string
	// hasAnswer tells that a server with data from before the start has compared that with the disk.
	hasAnswer    bool
	isWindowOpen bool
}

// WitnessAnswered reports that a client has accepted the hub's Hello, and has the disk of its previous session.
type WitnessAnswered struct{ Name string }

// WitnessUploaded reports that another server has uploaded everything that it held at its Hello.
type WitnessUploaded struct {
	Name  string
	IsHub bool
}

// RollbackReported reports that a depot has seen a later state of the database. It precedes the other events of that depot.
type RollbackReported struct{}

func (e WitnessAnswered) apply(m *Machine) {
	if slices.Contains(m.witnesses.absentNames, e.Name) {
		m.recordWitnessAnswer()
	}
}

func (m *Machine) recordWitnessAnswer() {
	// The hub may have been unreachable during an earlier window.
	if w := &m.witnesses; w.isActive && !w.isWindowOpen && !w.hasAnswer {
		m.openReconnectWindow()
	}
	m.witnesses.hasAnswer = true
}

func (e WitnessUploaded) apply(m *Machine) {
	m.witnesses.absentNames = slices.DeleteFunc(m.witnesses.absentNames, func(name string) bool { return name == e.Name })
	if e.IsHub {
		m.endWitnessWait()
	}
}

func (RollbackReported) apply(m *Machine) {
	if w := &m.witnesses; w.isActive && !w.isDiskOld {
		w.isDiskOld = true
		m.addAction(StoreOldDisk{true})
	}
}

func (m *Machine) openReconnectWindow() {
	m.witnesses.isWindowOpen = true
	m.addAction(StartTimer{TimerReconnects, reconnectWindow})
}

// admitsWitnesses is false while a peer may still deliver. Depots then do better to use that peer.
func (m *Machine) admitsWitnesses() bool {
	return m.witnesses.isActive && m.phase == phaseServing && !m.hasContact(contactEstablished)
}

func (m *Machine) advanceWitnessWait() {
	switch w := &m.witnesses; {
	case m.hasContact(contactDelivered):
		m.endWitnessWait()
	case !w.isActive, m.phase != phaseServing:
	case len(m.config.Witnesses) > 0 && len(w.absentNames) == 0:
		m.endWitnessWait()
	case w.isWindowOpen:
	case !m.expiredTimers[TimerReconnects]:
		m.openReconnectWindow()
	case w.hasAnswer && !w.isDiskOld:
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
	w := &m.witnesses
	reason := "has restarted, and waits for another hub or a depot to show that its disk is current"
	if w.isDiskOld && len(w.absentNames) > 0 {
		reason = fmt.Sprintf("is old, and waits for another hub or for the uploads of %d of its %d depots", len(w.absentNames), len(m.config.Witnesses))
	}
	return reason + m.explainWait() + "; 'coppice override-recovery' ends the wait"
}
