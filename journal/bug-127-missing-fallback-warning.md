# Bug 127: a filtered pull from 0.3.0 omitted its warning

**Found by** the tester model of the fixes of sync. A relayed or continuous `doc_ids` pull from an older source used CouchDB's protocol without saying so.

**Cause.** The warning was added when the transfer returned, and a relay kept only the warnings of its push.

**Fix.** It is set before the transfer, and a relay joins both lists.

**Test.** `TestFilteredPullFromARelease` in `test/upgrade`.

**Cost.** None.
