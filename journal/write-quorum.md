# A write that survives its server's disk

**Problem.** `w=2` answered 202 and waited for nothing, so no client could tell when a write had become safe from the loss of one disk.

**Decision.** `WaitUntilReplicated` awaits the watermark that already permits drops. That covers attachments, because a document in transfer is excluded from it, and passes through depots.

| Option for a tablet, which gets no such reports | Result |
|---|---|
| Send reports to every tablet | Rejected by reasoning: each upload of each tablet would cost a second acknowledgement and a radio wake-up |
| Ask the server that has acknowledged the document, by a long poll | Kept. Only a waiter pays, and it works after a manual sync. The answer counts only from the epoch of that acknowledgement |

A depot learns of the second hub when its upstream repeats a report, first after 100 ms. A hub that pushed each advance would be faster, but would multiply the acknowledgements to every depot.

The wait lasts its 5 s also while the second hub is disconnected, since it may be restarting. With one hub nothing can come, so the answer is immediate.

**What the checks found.** The simulation compares each successful wait with the hubs. Six of its first 4,000 seeds showed two wrong answers, both because the watermark speaks of an id and not of a revision:

| Case | Fix |
|---|---|
| Another creation displaced the document during the wait, and the hubs held that one | A node that holds a displaced creation of the id confirms nothing. A depot also asks its upstream, 32 ids at a time, because a unit test showed that the report can arrive before the displacement |
| The author discarded its refused edit during the wait, which then looked like a drop | A discard on the node ends its waits |

`test/faults` adds an editor with `w=2` to each node. After a 201, both hubs must show the write, and the loss of its server's disk excuses nothing. The first run had 419 such writes and 3 disk losses.

**Measured** on real processes over loopback, on an overloaded machine, with 30 sequential writes each. The columns are the median and the maximum, in ms.

| Writer | `w=1` | `w=2` |
|---|---|---|
| Hub | 2.8, 8.1 | 5.5, 12 |
| Depot | 3.4, 11 | 108, 117 |
| Tablet at a depot | 4.5, 14 | 112, 1,019 |
