package replicate

import (
	"testing"
	"time"

	"github.com/portmere/coppice/internal/protocol"
)

func TestPacerDelaysOnlyWhileSessionsArrive(t *testing.T) {
	var p pacer
	now := time.Now()
	checkDelay := func(sinceScan, expected time.Duration) {
		t.Helper()
		if delay := p.computeDelay(now, now.Add(-sinceScan)); delay != expected {
			t.Errorf("delay %v after a scan = %v, expected %v", sinceScan, delay, expected)
		}
	}
	for range busySessionCount {
		checkDelay(0, 0)
		p.recordArrival(now)
	}
	checkDelay(time.Millisecond, busyScanInterval-time.Millisecond)
	checkDelay(time.Second, 0)
	now = now.Add(2 * busyWindow)
	checkDelay(0, 0)
}

func TestPacerDelaysServersButNotTablets(t *testing.T) {
	engine := NewEngine(Tuning{})
	// Times in the future keep the node busy however slowly the test runs.
	busyTime := time.Now().Add(time.Hour)
	for range busySessionCount {
		engine.pacer.recordArrival(busyTime)
	}
	for role, expected := range map[string]bool{tabletRole: true, "depot": false, "hub": false} {
		s := sender{session: &session{engine: engine, peer: &protocol.Hello{Role: role}}, scanTime: busyTime}
		if s.requestScan(); s.scanNeeded != expected || (s.scanTimer == nil) != expected {
			t.Errorf("scanNeeded for a %s = %v with timer %v, expected %v", role, s.scanNeeded, s.scanTimer, expected)
		}
	}
}
