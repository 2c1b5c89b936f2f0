# Bug 109: deleting a database failed a running backup

**Found.** The tester model of the operator's tools. The backup ended with "unexpected EOF".

**Cause.** The deletion removed the attachments at once, although the backup's snapshot named them.

**Fix.** The last reader of a snapshot removes them.

**Tests.** `TestBackupOutlastsTheDeletionOfADatabase`.

**Cost.** The space returns when the backup ends.
