# Landing the work since 0.5.0

## Problem

CI had refused this work three times. 036981dd has all of it, unchanged.

| Refusal | Cause |
|---|---|
| The third: a tablet kept a moved order | A product bug, [760](bug-760-old-removal-ends-the-request.md). It was not the order of events that had been suspected |
| The first two: a depot's sync timed out in `TestPromisesUnderFaults` | Six causes were already fixed in this work (bug 680), and `depot_sync_fails_after_forwarded_move.py` passes on it. Bug 850 (a sync waited for another session's download) and bug 965 (a stalled correction) remained |

A fourth refusal followed: [overloaded-fault-test.md](overloaded-fault-test.md).

## CI

`make test` now runs every package after a failure, and spreads three slow ones over processes with `go test -exec`, which links each binary once.
Under the race detector `internal/store` took 127 and 158 s instead of 842. Two whole runs on a shared machine took 1,242 and 1,720 s, so the aim of 20 minutes is missed. The second, of 5da2e75c, passed.

The first run, of dca8a411, failed twice. One seed showed bug 773. One test issued a token while its hub, since bug 882, answered 503; the test now issues both first.

One run of `internal/store` without the race detector failed at 3ff2e54e, at a load average of 200, and its output was not kept.
Seven repetitions passed, and so did repetitions of the new and the real-time tests for 200 s. **The cause is unknown.**

## The reproductions

| Scripts | 5c3bcd0d | 036981dd | 1106f7c2 |
|---|---|---|---|
| `open`, failing of 109 | 106 | 88 | 26 |

Of the 26, `removal_of_large_documents_exhausts_memory` has passed since (bug 889). Four stop in their setup, because they expect the former routing or rollback:
adapted copies of two pass, one is bug 813 and one bug 856. The others are bugs 775 to 794.
[older-reproductions.md](older-reproductions.md) has the older scripts, and [fault-test-review.md](fault-test-review.md) the review of the fault tests.

## Testers

Three tester models had the core, the clients and the operator's tools, and reported 26 finds, some of them twice. Two more tried the fixes, and reported 11.
Eight of those came from the fixes, and two of them lost edits (bugs 764 and 772). A third found three faults in the fix of bugs 856 and 857, which was therefore left out. So a fix without a tester model is not known to be safe.

No tester model has run the fixes of bugs 766, 767, 771, 773, 801 to 811, 822 to 826, 832, 855, 877, 878, 881, 884 to 886, 889, 900 to 908, 910 to 915, 932, 933, 935 to 939, 950, 951, 632 and 693.
For 795, 965 and the second versions of 763 to 765, 772, 821 and 830, a tester model only repeated the existing scripts.

## A timeout in the test of the memory budget

The run of a44d501c failed in `TestLargeRequestsShareOneMemoryBudget` only, which took 137 s while the host was taking 57% of the machine's processor time.
Its stalled connection had one minute for the whole test. [intermittent-test-failures.md](intermittent-test-failures.md) has the fix, and the search for other causes.
