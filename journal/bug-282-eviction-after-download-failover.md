# Bug 282: after a download from another upstream, a manual link evicts no earlier download until it syncs

**Found by** the simulation, seed 131030151 with `-unreliable`. In almost every round a file larger than the budget failed over from the depot to a hub, and the next file came from the depot.
The tablet then held 355 KB with a budget of 300 KB through all further downloads, although the manual says that the next download evicts. Each sync did evict the file.
The check downloads it again and measures 3 s later, so the run never converged.

**Cause.** A link keeps the report and the confirmed downloads of one upstream. `recordReplicatedState` clears both when a download has another epoch, and a later download confirms only its own document.

**Open.** No fix was written. Keeping the confirmations is unsafe: the report of one server does not show that another has been restored, which is how bug 1 lost photos.
A fix needs confirmations for each upstream, and a request to each before an eviction. The checker is unchanged, so the seed still fails.

**Test.** `TestManualLinkEvictsAnEarlierDownloadAfterAFailover` is expected to fail. `TestManualLinkEvictsAnEarlierDownload` omits the trigger.
