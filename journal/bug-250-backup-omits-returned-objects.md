# Bug 250: backups omitted photos whose objects had returned

**Found by** the tester model of the operator's tools. The fix of bug 49 caused it.

**Symptom.** The bucket lacked its objects during one backup. After their return and `acknowledge-damage`, every backup succeeded without the photos that the hub served.

**Cause.** The failed backup quarantined each reference, and a quarantined reference counts as absent until a client opens it.

**Fix.** A backup asks the bucket for every quarantined reference, also a retained one, before it omits it. An outage fails the backup.

**Test.** `TestBackupContainsAnObjectThatHasReturned`. **Cost.** With object storage, one `stat` per attachment in a backup, and one request per lost one.
