# Bug 2020: the fleet record is stale once the hub has a peer

**Found by** a tester model, while it tested the fix of [bug 1920](bug-1920-fleet-record-lacks-memberships.md). A second one reproduced it in the simulation.

**How it shows.** The only hub gets a peer, and a token is then revoked. Every server loses its disk, and the first hub starts without its link. It accepts the revoked token.
`docs/limits.md` excludes a revocation that every server has lost, but `docs/recovery.md` says that the file lists the hub's revocations. As in [bug 1823](bug-1823-fleet-record-lacks-revocations.md), only that file makes the token valid again.

**Cause.** `keepsFleetRecord` is false for a hub with a link, which neither updates nor removes the file. Without the link, the hub restores it with the signing keys, and without the later revocations.

**Open.** No fix was tried. A hub with a link could remove the file, or keep it current. `TestOnlyHubOnAnEmptyDiskRejectsATokenRevokedWhileItHadAPeer` is expected to fail.
