# Bug 694: a replaced hub stays unready

The simulation reported it with seed 750003527. **The check was wrong, and the product has no fault here.**

**Cause.** The simulator keeps a stopped machine down for a random time, here 89.3 s. The check's 90 s began before that, and left the hub 0.7 s from its start.

**Fix.** The 90 s begin when the process starts. That is the limit which the check had whenever the downtime was 0, in 30% of the runs. With only that change to its check, and the fix of bug 693, the seed passes.
