package simulation

import "math/rand/v2"

// An action is one step of a run. Exactly one of its functions is set.
type action struct {
	name string
	// weight is the action's relative frequency in the seedPercent of seeds that enable it.
	weight, seedPercent int
	// runOnProcess runs in its own goroutine, on a random running node.
	runOnProcess func(*process, *rand.Rand)
	// runOnFleet runs in the goroutine that starts the steps.
	runOnFleet func(*fleet, *rand.Rand)
}

const powerLossAction = "lose power"

var actions = []action{
	{name: "edit", weight: 20, seedPercent: 100, runOnProcess: (*process).editDocument},
	{name: "edit repeatedly", weight: 4, seedPercent: 80, runOnProcess: (*process).editRepeatedly},
	{name: "edit concurrently", weight: 2, seedPercent: 50, runOnProcess: (*process).editConcurrently},
	{name: "edit in bulk", weight: 3, seedPercent: 50, runOnProcess: (*process).editInBulk},
	{name: "edit stale revision", weight: 3, seedPercent: 60, runOnProcess: (*process).editStaleRevision},
	{name: "reassign", weight: 6, seedPercent: 70, runOnProcess: (*process).reassignDocument},
	{name: "mistype channel", weight: 6, seedPercent: 60, runOnProcess: (*process).mistypeChannel},
	{name: "discard refused", weight: 3, seedPercent: 50, runOnProcess: (*process).discardRefused},
	{name: "delete", weight: 3, seedPercent: 60, runOnProcess: (*process).deleteDocument},
	{name: "resolve", weight: 4, seedPercent: 60, runOnProcess: (*process).resolveConflict},
	{name: "import new revision", weight: 3, seedPercent: 20, runOnProcess: (*process).importNewRevision},
	{name: "import old revision", weight: 3, seedPercent: 20, runOnProcess: (*process).importOldRevision},
	{name: "import many branches", weight: 1, seedPercent: 15, runOnProcess: (*process).importManyBranches},
	{name: "receive defective state", weight: 2, seedPercent: 15, runOnProcess: (*process).receiveDefectiveState},
	{name: "read", weight: 4, seedPercent: 70, runOnProcess: (*process).readDocuments},
	{name: "read feed", weight: 4, seedPercent: 70, runOnProcess: (*process).readFeed},
	{name: "query", weight: 4, seedPercent: 40, runOnProcess: (*process).queryDocuments},
	{name: "read status", weight: 3, seedPercent: 40, runOnProcess: (*process).readSyncStatus},
	{name: "diff revision", weight: 3, seedPercent: 30, runOnProcess: (*process).diffRevision},
	{name: "sync", weight: 6, seedPercent: 90, runOnProcess: (*process).syncOnce},
	{name: "sync ad hoc", weight: 3, seedPercent: 15, runOnProcess: (*process).syncAdHoc},
	{name: "compact", weight: 2, seedPercent: 40, runOnProcess: (*process).compactDatabase},
	{name: "open attachments", runOnProcess: (*process).openAttachments},
	{name: "watch evictions", runOnProcess: (*process).watchEvictions},
	{name: "pin attachments", runOnProcess: (*process).pinAttachments},
	{name: "pause attachments", runOnProcess: (*process).pauseAttachments},
	{name: "change attachment mode", runOnProcess: (*process).changeAttachmentMode},
	{name: "go offline", weight: 2, seedPercent: 50, runOnProcess: (*process).goOffline},
	{name: "roam", weight: 2, seedPercent: 40, runOnProcess: (*process).changeUpstreams},
	{name: "change subscription", weight: 2, seedPercent: 35, runOnProcess: (*process).changeSubscription},

	{name: powerLossAction, weight: 2, seedPercent: 55, runOnProcess: (*process).losePower},
	{name: "kill", weight: 1, seedPercent: 35, runOnProcess: (*process).killProcess},
	{name: "restart", weight: 1, seedPercent: 30, runOnProcess: (*process).restartCleanly},
	{name: "pause", weight: 1, seedPercent: 25, runOnProcess: (*process).pauseProcess},
	{name: "stall fsync", weight: 2, seedPercent: 35, runOnProcess: (*process).stallFsync},
	{name: "fail fsync", weight: 1, seedPercent: 20, runOnProcess: (*process).failFsync},
	{name: "fill disk", weight: 1, seedPercent: 20, runOnProcess: (*process).fillDisk},
	{name: "damage correctably", weight: 2, seedPercent: 25, runOnProcess: (*process).damageCorrectably},
	{name: "take snapshot", weight: 2, seedPercent: 40, runOnProcess: (*process).takeSnapshot},
	{name: "take backup", weight: 2, seedPercent: 15, runOnProcess: (*process).takeBackup},
	{name: "use old disk", weight: 2, seedPercent: 50, runOnProcess: (*process).useOldDisk},
	{name: "use empty disk", weight: 1, seedPercent: 20, runOnProcess: (*process).useEmptyDisk},
	{name: "watch upload to empty hub", weight: 3, seedPercent: 80, runOnProcess: (*process).watchUploadToEmptyHub},
	{name: "use cloned disk", weight: 1, seedPercent: 20, runOnProcess: (*process).useClonedDisk},

	{name: "partition", weight: 2, seedPercent: 50, runOnFleet: (*fleet).partitionNetwork},
	{name: "reassign without hubs", weight: 1, seedPercent: 25, runOnFleet: (*fleet).reassignWithoutHubs},
	{name: "lose reassignment", weight: 1, seedPercent: 40, runOnFleet: (*fleet).loseReassignment},
	{name: "reset connection", weight: 2, seedPercent: 40, runOnFleet: (*fleet).resetConnection},
	{name: "stall connection", weight: 2, seedPercent: 30, runOnFleet: (*fleet).stallConnection},
	{name: "half-open connection", weight: 1, seedPercent: 30, runOnFleet: (*fleet).makeConnectionHalfOpen},
	{name: "switch networks", weight: 2, seedPercent: 30, runOnProcess: (*process).switchNetworks},
	{name: "cut connections in mid-frame", weight: 1, seedPercent: 25, runOnFleet: (*fleet).limitConnectionBytes},
	{name: "fail object store", weight: 2, seedPercent: 60, runOnFleet: (*fleet).failObjectStore},
	{name: "jump clock", weight: 1, seedPercent: 15, runOnFleet: (*fleet).jumpClock},
	{name: "set wall clock", weight: 1, seedPercent: 10, runOnFleet: (*fleet).setWallClock},
}
