# Bug 105: `backup` succeeded with a file that could not be restored

**Found.** The tester model of the operator's tools, behind nginx: with a maintenance page, and with HTTP/1.0, which hides an aborted response.

**Cause.** The command saved any body with the status 200.

**Fix.** It verifies the first line and the checksummed stream as it copies. The server ends that stream only after a success.

**Tests.** `TestBackupVerifiesWhatItSaves`, `TestBackupOutlastsTheDeletionOfADatabase`.

**Cost.** The command decompresses the backup.
