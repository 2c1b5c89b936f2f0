# Bug 176: a tablet's handover beat a depot's concurrent move

**Found by** the tester model of the core. The fix of [bug 61](bug-61-overruled-entries.md) caused it.

**How it showed.** A hub dispatched an order. Its depot and its tablet both moved it on, and the tablet reached the hub first. The tablet's move held.

**Cause.** After a tablet's move that followed a server's, the hub overruled every depot that could no longer read the order.

**Fix.** It overrules only a depot that has not seen that server's move.

**Test.** "A depot that has seen the hub's move" in `internal/residency/testdata/reassignments.txt`. **Cost.** None.
