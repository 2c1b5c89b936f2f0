# Bug 1161: repeated uploads exceed the limit of pending records

**Found by** a tester model with `writer_refused_after_hub_restart.py`. It is a regression from the fix of [bug 1090](bug-1090-depot-confirms-a-lost-edit.md): the parent commit passes.

**How it shows.** On separate processes, with one hub:

1. A manual tablet uploads 6,000 edits directly to the hub. The orders are reassigned, and the tablet retains them.
2. The hub restarts with its disk intact, and is backed up.
3. The tablet syncs with its depot. In two runs, one and two syncs failed with "pending records have reached their limit", and listed up to 4,164 edits as refused.

The later syncs succeeded, and the tablet dropped the orders. It passed with 1,500 edits, without the restart, and if the tablet had only pulled the orders.

**Cause.** After the restart the depot's eviction markers are unverified, so the tablet uploads its retained edits again, and no marker covers them.
Each becomes a pending record. The tablet uploads faster than the depot forwards, and reaches `MaxPendingRecords`, which is 1,000.

**Fix.** Such a record counts against the quota of forwarded tombstones, 16,000, until a hub refuses it. That holds only for a sender's first record of a document
whose marker covers the push, so a device cannot fill its depot's quota on the hub with states of one id. The limit of 4 GiB stays.

| Rejected on paper | Why |
|---|---|
| The larger quota for every forwarded record | One device at a cut-off depot could fill that depot's whole quota on the hub |
| A depot keeps trusting its markers if the hub's epoch log shows no loss | Its checkpoint does not cover a marker from another upstream, and a real restore needs the uploads anyway |

**Test.** `TestRetainedEditsAreNotRefusedAfterARestartOfTheOnlyHub`. It stops the hub, so that the depot holds all 1,020 records at once.
