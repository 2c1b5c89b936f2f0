# Bug 54: a restored hub accepted a revoked token, and a hub took an admin from a revoked peer

**Found by** the tester model of the documented limits, from the project's journal.

**Symptom.** After two key rotations, a revocation and a restore, the hub answered 200 to the revoked token. A hub whose token was replaced, or that was revoked and renamed, created an admin on its peer.

**Cause.** The restored hub lacked the key of the returned revocation, and only logged it. A peer was judged by the name in its `Hello`, and only after a final revocation.

**Fix.** A hub that has lost records believes each depot's first report for revocations that precede the loss, and signs them itself.
A chain of keys was rejected: it covers neither existing keys nor those that an earlier restore generated, so it would need the same rule behind it.

A server states its token's name, enrolment and key in the upgrade response. Hubs check that for peers, and depots for their source of credentials. The last name at a peer's URL is remembered for peers that state none.
A signature would add nothing, since a modified peer receives the dialling hub's own token.

**Tests.** `TestRestoredHubAcceptsTheRevocationOfALostKeyOnce`, `TestServerWithARevokedTokenCreatesNoUserInTheFleet`.

**Cost.** A compromised depot can revoke credentials on a restored hub, once. A hub whose token was replaced syncs with no peer until the new one is installed.

**Second fix.** A hub on a volume snapshot records no loss, so it still ignored the revocations of later keys. The chain now covers that case: a key's record has
its predecessor's signature, and a depot returns the keys that the hub lacks with the revocations ([bug 219](bug-219-stale-depot-returns-revoked-key.md)). That gives the thief of a key nothing new, since it can sign a hub's token.
`TestHubOnAVolumeSnapshotGetsItsLaterKeysFromADepot` and `TestHubAcceptsOnlyAKeyThatAnUnrevokedOneHasEndorsed` show it. It costs 19 bytes for each key in the hub's digest.

**Attempt.** With a hub that believes every revocation whose signer it lacks, the open test of the snapshot passed. But `TestHubIgnoresSignedRevocationsThatNoValidKeySigned`
showed a depot revoking a valid credential at will. No rule separates the two: the hub holds no key that has signed anything about the later one. A depot now
reports the snapshot itself ([bug 34](bug-34-incomplete-disks-serve.md)), but cannot prove it, so that report unlocks nothing.

**Left.** A peer of 0.3.0 or earlier with a replaced token is not recognized. The chain ends at a key that the hub knows to be revoked, or that was generated by a restore after the snapshot, or by 0.3.0 or earlier (`TestHubOnAVolumeSnapshotFollowsARevocationAfterALaterRestore`).
