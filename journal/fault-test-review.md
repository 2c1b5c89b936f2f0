# Review of the fault tests since 5c3bcd0d

A model that wrote none of these changes read those to the fault tests, the simulation, the upgrade and security tests, and the tests of `internal/node` and `internal/store`.
For each easing it asked whether [the new routing](../docs/dropping.md) or another documented change requires it. "Tried" means that the stricter form was run; the other verdicts come from reading.

## Restored or replaced

| Easing | Verdict |
|---|---|
| `requireConverged` ignored all routing while a request was unanswered | Too wide. It now also compares the current channels, as does `TestDeltasThatDoNotApplyAreSentAgain` |
| `TestOwnEditsOutlastARestoreOfTheSingleHub` allowed one request instead of none | One is needed to learn of a backup, but with one hidden document the check was empty. It now has six |
| `TestProgressFollowsTheWorkAcrossConnections` checked one direction only | The other must now be complete, and empty or at most the 301 assignments |
| `TestFullTabletDoesNotRepeatAWrongHint` edited instead of creating | It does both. Tried: 5 of 25 creations defer their assignment, and only that deferral is allowed |
| `TestFirstSyncIsSmallerOnASlowLink` grew from 600 to 2,400 documents | Not required by routing. Tried: 600 give 87% against a limit of 85%, but 260 KB where 5c3bcd0d took 298 KB. That size is checked again, at 90% |
| `TestUnreachableHolderCausesNoAlarm` was deleted with its mark | Restored with its former workload, and passes |
| `TestRestoredHubAcceptsADocumentWithAnUngrantedChannel` was deleted with the attestations | Replaced by `TestEditAfterALostAssignmentIsQuarantinedUntilItsRelease` |
| `TestRefusalDoesNotCirculate` lost a write grant | Not required. Restored |

## Required

| Easing | Evidence |
|---|---|
| Any server's lost disk excuses a quarantine in the simulation | Tried without that in fleets with full access: 10 of 824 seeds fail. A hub believes no tablet's copy of a hub's move. **5c3bcd0d accepted those edits without a release** |
| A depot with a stale depot as its upstream may accept a revoked token | Tried without: 1 of 620 seeds fails. In 429, an empty depot starts while the only hub, which has just revoked the token, is cut off |
| `mayLackReadAccess` applies if any node is restricted | A narrower form passed in those 824 seeds, but a restricted tablet's push can cause that answer on an unrestricted depot |
| Tablets have a small or no fingerprint budget in 25% of the seeds, not 75% | The check now applies in three times as many. Those 824 seeds had the former mix, and no failure from it |
| `TestRestoredHubsWithExpiredTokensRecover` has tokens of an hour, not a second | Tried: 1 s fails, which is the shortest interval of renewals. 3 s, 10 s and a minute pass, also across a partition of five minutes |
| The bound of `TestResumedSessionCompressesDeltasInLargeBatches` is a difference, not a ratio | A reset adds 8,337 bytes, and added 8,313 at 5c3bcd0d. The base fell from 28,226 to 9,019 |
| `TestPendingEditsAfterUpstreamLosesData` syncs twice more | Tried without: 315 edits are pending instead of 305, because assignments arrive after the backup |
| A full tablet defers 602 documents, not 1; a creation's photo may need three syncs (bug 500) | A creation returns with its assignment |
| `serveWithoutWitness`, `restoreWithoutDepot`, and waits after a hub's start | A hub needs a witness |
| A depot forwards instead of storing; two creations do not merge; a losing move is a listed conflict; tests of adopted channels and attestations are gone | The admission rules. The simulation still requires each such revision in a document or a record of every hub |
| Upgrade tests run no old server beside a new one | Those do not sync. `TestRefusedServerServesItsClientsAndReceivesRevocations` checks the refusal |
| The bound on small disks allows 52 bytes for each photo | That is the file's overhead |

## Weaknesses that remain

- `releaseLostMoves` in `test/faults` is needed, but wider than the rule. After any server's lost disk it releases a record that is 6 s old, even if a depot is about to deliver its move.
  That can hide a stall such as [bug 965](bug-965-correction-stalls-after-a-pull.md). Counting from the repair was tried in three runs, which had no such record, so it is untested and was not kept.
- `make simulate` runs no `-shards` seeds.

## After 036981dd

| Change | Verdict |
|---|---|
| The reference of `internal/revhistory/property_test.go` refuses two sides that each have a resolution | As strict: the product must agree in both directions. It repeats the product's rule, which `plan_test.go` states independently |
| `test/faults/converge.go` | Only the error's text changes |
| `Makefile`, `test/split-tests` | Every test still runs. Tried on a package of 11 tests with one failure: all ran, and the command failed |
| The 90 s of `checkMoveIsRegained` begin when the hub starts | Right: they included the simulator's own downtime |
| An empty depot must answer 503; `addUnlinkedHub`; the formats and releases of the upgrade tests; the requests of the PouchDB tests | Stricter, or a fixture follows the product |
| `revokeWhileUnlinked` first waits 90 s | Accepted, but narrower. A hub that is rejected before its first sync begins a recovery, as `recovery.md` states, and these tests no longer meet that case |
| `TestHubsThatAStoppedHubHasRevokedServeWithNewTokens` issues both tokens first | Right: a hub now answers 503 to an issue during its check. The assertions are unchanged |
| `TestFormerPairServesATabletUntilItsNewPairHasBackfilled` | Stricter: a later edit must pass the former pair, which must drop the channel afterwards |

That review ends at 8cb3f5ea.

## Commits b3e5d5a3 and 20ce0a82

| Change | Verdict |
|---|---|
| The simulation's `deriveChannels` skips overruled moves | As strict: it states the new definition. It trusts the stored flag, and the check for a lost move already skipped these documents, so only the tests in `internal/node` and `internal/store` detect a wrong flag |
| The routing model's secrecy check exempts every body that follows a correction | Too wide: it also exempted the crews from before the corrected move. Replaced: now only a correction replaces no move, and 6,000 histories pass. What remains exempt is an access hole, [bug 1091](bug-1091-corrected-channel-gets-later-bodies.md). No earlier workload has corrections |
| `moves.txt` subscribes a depot to `a,b` | Right: a link does so, and a depot recognizes a correction by its subscription. The expectation is unchanged. The scenario no longer covers a depot that serves a channel which it may not read, whose move now waits in the quarantine |
| The model's `applyRemoval` compares only trees | It follows the product, whose removal has no assignments. The model then drops earlier |
| The model allows a false delete conflict after a tablet's rollback | Only in the new workloads, and as after a server's lost disk. A missed one still fails |
| The model fails on any pending record that remains; the tests of bugs 756, 794 and 966 must pass | Stricter |

b3e5d5a3 only adds a test.

## Commits f4445746, 71daedf3, adf4d153, a1b81b64, e0cfe2ba and debe48d7

| Change | Verdict |
|---|---|
| `bubbletest.Run` replaces `synctest.Test`; two tests are no longer parallel; the interop proxy's URL is atomic | As strict: no assertion changes. Only a race build runs those bubbles on one processor |
| `sendHeader` gives each read and write a minute, instead of the whole connection | As strict in effect. The minute only ends a hung test, and a server that never answers still fails |
| The memory budget test has a stall timeout of an hour, and waits for the whole body | As strict: the new condition implies the old one. `TestStalledClientsAreDisconnected` covers that timeout |
| Every test target has a timeout of 30 minutes | Right: they only end hung runs |
| The quorum test first replicates a probe | Accepted, but narrower. It no longer meets a `w=2` write that precedes a link's first connection, for which 202 is a valid answer. The assertions are unchanged |
| `setMember` reads the parent and its members in one view | Right: the old helper could write one revision's members onto another. Any error but a missing document still fails |
| The probe `key=00&time=1` | As strict: it only adds a probe. That key names no document, so it reaches the access check of `_retained`, but tests no write for a foreign document |
| The test of the error response sends 2 MiB through a 64 KiB buffer, instead of 32 MiB | As strict: without the server's discarding read, it failed 10 of 10 runs |

## Commit 938722a6

| Change | Verdict |
|---|---|
| The routing model's secrecy check takes the replaced moves from the last assignment that is no correction | Stricter than its parent. If the current assignment is no correction, the set is the same. Otherwise the body was exempt, and is now checked. Tried: 200 histories of each workload pass. Unlike before 20ce0a82, the crew of a corrected move may still get the body, even if no hub overrules the correction. That is wider than bug 1091 |

## Commits ec4e718a, 5fbf406e and 0673292d

These verdicts are from reading the changes.

| Change | Verdict |
|---|---|
| The import test expects its refusal of a user who reads two channels, instead of one who reads and writes `*` | Right: the fix of bug 794 lets full access keep a hub's move, so the old expectation was outdated. Every old assertion remains for the narrower user, and the test now also compares the routing of all four documents after an import with full access. No case has a user who reads `*` and writes less |
| The batching test restarts its tablet with only the first gateway as upstream | As strict: the limits and assertions are unchanged, and the storm now always reaches the gateway that the test names. That tablet can no longer fail over, which the test never asserted |
| The test of three hubs issues every token before it resumes any link | As strict: the assertions are unchanged. It no longer covers an issue that races with a resumed link's credential records, which could fail with a conflict |
