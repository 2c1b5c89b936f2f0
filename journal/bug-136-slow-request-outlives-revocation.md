# Bug 136: slow requests kept reading and writing after a revocation

**Found by** the tester model of clients and connectors.

**Symptom.** `_all_docs` and `_find` returned an order written after the revocation, and `_bulk_docs` stored one sent after it.

**Cause.** Only feeds and sessions were bound to their credential.

**Fix.** Every request checks its credential again after each read of its body, after each 64 KiB of its response, and before it reads a further page.

**Tests.** `TestRevocationEndsALongResponse`, `TestRevocationRefusesAnUnfinishedUpload`.

**Cost.** A lookup in memory for each of those. A long request also ends when its token expires or its user is changed.
