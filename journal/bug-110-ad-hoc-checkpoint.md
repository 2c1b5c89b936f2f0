# Bug 110: a `_replicate` kept a hidden edit from returning to a restored hub

**Found by** the tester model of the core.

**How it showed.** The only hub was restored without an edit that a tablet had hidden. The tablet ran `_replicate` with its link's credential before its next sync. No sync then uploaded the edit, and all reported success.

**Cause.** An ad hoc session skips hidden documents, but shared the link's checkpoint on the server.

**Fix.** Every ad hoc session has checkpoints of its own, as one with a filter had. The client alone does that, so it holds with a server of any release.

**Test.** `TestAdHocPushDoesNotMoveTheLinkPastAHiddenEdit`.

**Cost.** The first `_replicate` after the upgrade compares all documents once.
