# Bug 914: `WatchQuery` kept a rounded body

**Found by** a tester model, with `watch_query_keeps_rounded_body.py`.

**Symptom.** Its last page had a rounded number, while `Find` returned the exact one.

**Cause.** It compared pages by revision, and the fix of bug 240 replaces a body under the same one.

**Fix.** It also compares the bodies.

**Cost.** One copy of each page's bodies.

**Test.** `TestWatchQueryYieldsAnExactBodyThatReplacesARoundedOne`.
