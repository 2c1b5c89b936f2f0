# Bug 907: a replication's id depended on the text of its filters

**Found by** a tester model, with `cancel_depends_on_selector_text.py`.

**Symptom.** A request with other white space in `selector` started a second replication, and its cancellation left the first running.

**Cause.** `Request.ID` hashed the raw selector, and `doc_ids` in their order.

**Fix.** It hashes the canonical selector, with exact integers, and the sorted ids. `Resume` notes the keys of stored requests, so a later write or cancellation removes an old key.

**Cost.** Such a replication gets a new id at the upgrade. Of two stored ones that are now the same, one is started.

**Test.** `TestReplicationIsCancelledByAnotherSpellingOfItsFilters`.
