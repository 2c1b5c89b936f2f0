# Bug 1337: a depot lists a released edit as refused

**Found** by a tester model. A depot forwarded a push, the hubs refused it, and an administrator released it. The hubs then had the edit and an empty quarantine. After 150 s the depot still listed it as refused and pending, was not caught up, and answered `_sync` with 502. It happened for

- a stock replicator's creation in a channel outside its grants;
- the push of a credential that was revoked before the release;
- the push of a provider's user, stock or native, also if that user then uploaded it to a hub.

It did not for a native tablet with a valid credential.

**Cause.** A hub deletes an accepted record once its peer has the edit, and judges the depot's next offer anew, by the author's rights. That stores the record again, and the review deletes it because the document covers it. The depot succeeds only if it asks in between.

**Open.** Accepting every covered push, or judging it by the depot's rights, would let a client [test guessed revision ids](../docs/limits.md#other-ambiguous-histories). The hubs would have to remember which deleted records were released or merged.

**Test.** `TestHubAcceptsTheRepetitionOfAReleasedRecord` is expected to fail.
