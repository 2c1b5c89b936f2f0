package node_test

import "testing"

func TestRestoredTabletIsCaughtUpBesideAnUnreachableUpstream(t *testing.T) {
	runFleetTest(t, func(t *testing.T, f *fleet) {
		hub := f.addUnlinkedHub("hub")
		tablet := f.addTablet("tablet", "crew", "hub", "absent")
		hub.edit("order", "crew")
		tablet.sync()
		tablet.restartFrom(tablet.backUpToDisk())
		tablet.sync()
		if status := tablet.getStatus(); !status.CaughtUp || status.Percent != 100 || status.LastError != "" {
			t.Fatalf("after a successful sync, CaughtUp = %v, Percent = %v and LastError = %q; expected true, 100 and none", status.CaughtUp, status.Percent, status.LastError)
		}
	})
}
