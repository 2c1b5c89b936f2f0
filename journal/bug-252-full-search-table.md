# Bug 252: thousands of undownloaded photos stalled a roaming tablet

**Found by** the tester model of histories. An on-demand tablet with 5,000 photos reached only another site's depot, and its text edit took 340 s.

**Cause.** A server runs 4,096 searches, and kept each for five minutes in case its requester had not seen the verdict.

**Fix.** A full table removes the searches whose verdict a merge has used. The edit then took 66 s on a busy machine, because the tablet offers all its orders to a new server.

**Test.** `TestMergedSearchMakesRoomInAFullTable`.

**Attempt.** Removing a search at its merge passed the tester model's case too, but each later edit of that order would have waited for a new one.

**Cost.** None.
