package node_test

import "testing"

func TestBranchKeepsItsPathIfTheReceiverHasPrunedTheFork(t *testing.T) {
	runResumeTest(t, func(f *resumeFixture) {
		root := f.hub.listLeaves("first")[0]
		f.hub.editRepeatedly("first", "crew", 2)
		f.tablet.sync()
		f.tablet.sync()
		f.hub.editRepeatedly("first", "crew", 2*f.hub.getDatabase().RevsLimit())
		f.hub.deleteWinner("first")
		f.writeDocument(f.tablet, "first", 10, 0)
		f.tablet.sync()
		f.hub.requireAncestor("first", root)
	})
}
