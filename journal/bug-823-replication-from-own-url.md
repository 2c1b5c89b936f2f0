# Bug 823: `_replicate` ignored the grants of a credential in the node's own URL

**Found by** a tester model: `replicate_to_own_url_ignores_grants.py`.

**Symptom.** A credential for one channel copied every channel, and one without a write grant wrote.

**Cause.** The probe replaced the node's own URL with the local database, which is opened with full access.

**Fix.** That shortcut now needs an admin's credential. Any other reaches the node through its listener, so the one place that applies grants does, and a revocation ends the session.

**Cost.** One more request for a URL of the node itself.

**Test.** `TestReplicationAppliesTheGrantsOfTheOwnURL`.
