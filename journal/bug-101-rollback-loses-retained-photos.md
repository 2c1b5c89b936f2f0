# Bug 101: a rollback of both hubs to 0.2.0 loses retained photos (open)

**Found by** the tester model of the operator's tools. An on-demand tablet's offline edit kept a removed photo, and both rolled-back hubs refused it.

**Cause.** Release 0.2.0 neither retains nor copies removed attachments, and accepts no leaf without them.

**Why it is open.** No change to this version alters what those hubs store. The tablet could remove the attachment itself, but a 0.2.0 hub cannot tell that the content is gone,
and an older node that has it would delete it on seeing the child. That was not built. The edit stays on the tablet. The rollback steps now begin by turning the mode off.

**Test.** `TestOfflineEditReachesAHubThatRetainsNothing`, expected to fail.
