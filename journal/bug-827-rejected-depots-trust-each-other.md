# Bug 827: two depots that their hub rejected kept accepting revoked tokens

**Found by** a tester model: `rejected_depots_keep_accepting_revoked_token.py`.

**Symptom.** After `key revoke`, depots that listed each other accepted the key's tokens without end, with `/_up` at 200 and no lag.

**Cause.** A rejection was ignored while any source delivered, even a sibling that lacked the same revocation.

**Fix.** An upstream's answer that this node's token was revoked blocks the credentials, and no other source's delivery ends that. It ends when that upstream accepts a token, or when the name that it last had is revoked,
so a compromised server cannot keep a depot down.

**Rejected.** Counting only a hub's delivery would not cover a second hub that is cut off from the first.

**Limit.** A restart keeps the block, but not which upstream has caused it. If that one is then down, and another hub that lacks the revocation delivers, the depot serves: no reachable server has the revocation.

**Tests.** `TestRejectedDepotsDoNotVouchForEachOther`, `TestRevocationOfADepotCountsUntilItsHubIsRevoked`.
