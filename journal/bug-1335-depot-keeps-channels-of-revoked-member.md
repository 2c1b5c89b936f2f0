# Bug 1335: a group's depot kept the channels of a revoked member

**Found** by a tester model. A tablet with a grant of its own was in a group that names a depot as its server. After its revocation, the depot still got every new document of that channel, and `group move` refused the revoked name.

**Cause.** A revocation left the membership record, from which a server's channels are computed.

**Fix.** Revoking a tablet marks that record as removed, and servers skip it. A revoked depot stays a member: gateways hold its clients' channels through it, and those clients need them most then.

**Cost.** If you revoke a channel's last reader and then issue it again, its servers download that channel again. A later, concurrent `group move` on another hub overrides the mark; repeat the revocation then.

**Test.** `TestServerOfAGroupReadsNoChannelForARevokedTablet`.

Another model revoked and reissued a tablet behind gateways, on the same hub and on the other, with the same channel and a new one. The gateway served each new token, and uploaded the edits from just before each revocation.
