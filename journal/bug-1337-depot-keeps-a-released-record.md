# Bug 1337: a depot lists a released edit as refused

**Found** by a tester model. A depot forwarded a push, the hubs refused it, and an administrator released it. The hubs then had the edit and an empty quarantine. After 150 s the depot still listed it as refused and pending, was not caught up, and answered `_sync` with 502. It happened for

- a stock replicator's creation in a channel outside its grants;
- the push of a credential that was revoked before the release;
- the push of a provider's user, stock or native, also if that user then uploaded it to a hub.

It did not for a native tablet with a valid credential.

**Cause.** A hub deletes an accepted record once its peer has the edit, and judges the depot's next offer anew, by the author's rights. That stores the record again, and the review deletes it because the document covers it. The depot succeeds only if it asks in between.

**Fix.** A hub notes whether the document covered a forwarded push on arrival. If it did not, and the hubs hold the push later, the record's tombstone has the body `{"merged":true}`. Every hub accepts a repetition of that record id, whatever its content.

Accepting every covered push would let a client [test guessed revision ids](../docs/limits.md#other-ambiguous-histories). A right guess is covered on arrival, so it stays refused like a wrong one.

**Cost.** One more replay for each refused record. A push that reached the hubs another way before the depot forwarded it looks like a guess, and stays listed there.

**Tests.** `TestHubAcceptsTheRepetitionOfAReleasedRecord`, `TestHubRefusesTheRepetitionOfAGuessedRevision`.

A tester model restored both hubs from backups before and after the release. The edit was then in the quarantine or in the order. A backup from before the push lacks it, and with two hubs the depot no longer has it.
