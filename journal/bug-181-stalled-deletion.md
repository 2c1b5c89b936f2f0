# Bug 181: disk use grew with every write while a deletion stalled

**Found by** `make test-disk-use`, once, on an overloaded machine.

**Symptom.** The directory grew from 38 to 288 MB in the last fifth of the run, by 67 MB per 25,000 edits.

**Cause.** Pebble deletes obsolete tables on one goroutine, and slows nothing until 1,000 jobs are queued for it.
The failed run left no trace, so the cause is inferred from faults injected at the same point:

| Fault | Peak MB in the last four intervals |
|---|---|
| The failed run | 88, 155, 220, 288 |
| Compactions block | 107, and then writes stop |
| One deletion blocks | 121, 208, 300, 388 |
| One deletion blocks for 28 s, with the fix | 54, 40, 39, 39 |

**Fix.** During a deletion, a flush waits while the obsolete tables exceed the largest of 16 MiB, four memtables and the live tables.
Waiting for every deletion was rejected, since each slow one would delay writes.

**Test.** `TestWritesWaitForAStalledDeletion`.

**Cost.** Past that limit, writes wait for the disk to delete. Throughput was not measured.

The same figures came back with this fix in place. [Bug 1172](bug-1172-level-zero-never-compacts.md) has their cause.
