# Bug 875: an export succeeds without the documents that a rebuild has lost

A tester model found it with `export_succeeds_after_damage.py`. The export had 9,652 of 10,000 documents and exit code 0.

**Cause.** Damage aborted the response and started a rebuild. The export took that for a lost attachment, and continued on the rebuilt database.

**Fix.** An export of more than one response compares `instance_start_time` before and after. Any export or backup warns while an alarm with a possible loss is raised.

**Cost.** Up to three more requests. Such an export also fails behind a proxy that alternates between hubs.

**Test.** `TestExportFailsIfTheDatabaseIsRebuiltMeanwhile`, `TestCopyOfARepairedNodeTellsOfTheLoss`.
