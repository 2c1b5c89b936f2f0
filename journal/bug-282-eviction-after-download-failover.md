# Bug 282: after a download from another upstream, a manual link evicted no earlier download until it synced

**Found by** the simulation, seed 131030151 with `-unreliable`. In almost every round a file larger than the budget failed over from the depot to a hub, and the next file came from the depot.
The tablet then held 355 KB with a budget of 300 KB through all further downloads, although the manual says that the next download evicts. Each sync did evict the file.
The check downloads it again and measures 3 s later, so the run never converged.

**Cause.** A link kept the report and the confirmed downloads of one upstream. `recordReplicatedState` cleared both when a download had another epoch, and a later download confirmed only its own document.

**Fix.** A manual link keeps the report of each upstream until its next session, and resumes it when that server answers with the same epoch. If the latest report frees too little,
it asks the other servers to confirm theirs. One shared set of confirmations would be unsafe: the report of one server does not show that another has been restored, which is how bug 1 lost photos.

**Test.** `TestManualLinkEvictsAnEarlierDownloadAfterAFailover`, `TestDownloadFromAnEarlierUpstreamIsEvictedOnlyOnItsCurrentReport`. The seed passes with the checker unchanged.

**Cost.** One more request for each earlier upstream while the budget is exceeded. On a full disk, a write may wait 11 s for each that is silent.

Seed 140000267 with `-unreliable` fails in the same way at a511353, and passes there with only this fix applied.
