# Bug 34: old, copied and empty disks served as complete

**Found.** The tester models of leads and of the limits, in five ways.

**Cause.** A killed restore left no trace that `Open` knew. Only tablets used the copy marker, and it changed only at a start and a stop. A hub
compared document counts to decide on its first catch-up. A tablet skipped its first check after one local write.

**Fix.** A restore writes a marker first and removes it last, and nothing else opens such a directory. Every node with a source detects a copy; a
copied hub announces an incomplete coverage. The copy marker is also replaced at the status flush that follows a change. Only a hub that has never
caught up on credentials compares counts. A tablet checks until its first catch-up.

**Tests.** `TestUnfinishedRestoreDoesNotOpen`, `TestCopiedServerDeniesNoDocument`, `TestCopyMarkerIsReplacedAfterAChange`, and `hubs.txt` and
`tablet.txt` of the readiness machine.

**Cost.** Two small files are rewritten, with four fsyncs, at most once a second while documents change. A moved or copied server answers 503 in place
of 404 until it reaches a source.

**Second fix.** The only hub never learned of its snapshot, although its depots could tell. A depot now compares that hub's epochs with those of its previous `Hello` and with its checkpoint, and
reports a difference at `POST /{db}/_rollback_report` until it is answered. Unless a restore or a repair explains it, the hub logs it, counts it, checks the [age](bug-24-state-older-than-retention.md) and renews its incarnation, so that stock
replicators resend what it lost (`TestDepotTellsTheOnlyHubThatItsDiskIsOld`). On real processes, eight kills under load and a restore caused no report, and each of two old copies caused one.
The tester model of the fix moved the hub, so the epochs are no longer stored by address. A depot that was upgraded during the outage still reports nothing: a search of its checkpoints was run, but they name only the lost epoch.
A false report costs one such comparison for each start of the hub, so tablets may not send any.

**Attempt.** A restarted only hub refused every absence until its first sync session. The open test passed, but a server without native clients then kept answering 503 in place of 404 after a plain kill.

**Left.** A volume snapshot keeps the marker's times, so a node that starts from one and reaches nobody cannot tell. Nor can a single hub, which has
no source to wait for (`TestOnlyHubOnAVolumeSnapshotDeniesNoLostDocument`). Its disk equals, bit for bit, that of a node that lost power at the time of the
snapshot. Any rule that refuses the one refuses the other, and a node must serve offline after a power loss.

After a depot has failed over to an old copy of the only hub, it reports the intact hub too. That is such a false report.
