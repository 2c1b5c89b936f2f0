# Review of changed checks

A reader who wrote none of these changes asked two questions of each: was the old check wrong by the manual, and can the new one hide a loss, a leak or a false conflict?
The verdicts come from reading, except where a planted fault is named.

| Commit | Verdict |
|---|---|
| ed6a545d | Right: by `dropping.md`, a former holder's move has no effect. The check accepts both outcomes for such a move, where it used to require the wrong one; the commit's own test requires the right one |
| a821f235 | Right, and as strict: a reply must still equal one of two computed ids |
| 7023a013 | Right for drops and move authors. Too wide for fingerprints, as below |
| 16e4f982 | Too wide: one reissued leaf excused the return of any leaf of that document, on nearly every node. **Tightened:** a disk that has shown the id on a path is not excused |
| 1c5252d6 | Right. The refused import was never acknowledged, and a quarantined revision must still be on every hub |
| 303f3337 | Right. It allows any drop of that document, but only after a tablet has deleted its creation in an ungranted channel, and the hubs must still hold every revision at the end |
| 5cd26b4a | Right: a correction holds only until another node's edit. It excuses a leaf only in the channels that the move would have left |
| 646253d9 | Right: the hub's creation holds. It needs two creations with different channels, and again excuses only the move's former channels |
| 6e12ba41 | Right. The drop still needs an edit that is no ancestor of the dropped revision |
| 8d0af4e6 | Right, and no exemption: the channels must equal the model's. The model repeats the product's rule there, so it cannot find a wrong rule |
| b9068334 | The same. The commit's scenario files state the outcomes independently |
| 239e1998 | Too wide: a stock resolution that failed altogether excused the loss of every edit that it had seen. **Tightened:** only the edits of a leaf whose deletion was not refused |
| b3086057 | Right, and stricter: it refuses what the old test allowed, and checks the channels on a second hub |
| 3a7d090a | Right: the test is about limits, and keeps them. Separate creations go to the quarantine by the manual |

With both tightened, 311 default seeds and 200 merge seeds pass, and these planted faults are found:

| Fault | Failing seeds |
|---|---|
| A merge ignores stored fingerprints | 11 of 28 |
| An automatic merge omits one changed member | 11 of 17 |
| An abbreviated ancestor matches any id of its generation | 5 of 200 |
| `Options.WasPruned` is always false. Only the store's lookups and salvage use it, no merge | **0 of 100** |

## Later changes

Another reader, who wrote none of these either, asked the same questions.

| Commit | Verdict |
|---|---|
| f7514718 | An easing: it raised a limit from 10 to 13 minutes, and removed the manual's bound. **Replaced:** convergence keeps 10 minutes. After it a tablet must reach its depot within six, or twelve if it has changed its crew, and the manual says so |
| 217658b0 | Too wide: a tombstone on an imported path counted as a move. **Tightened** |
| 36ed3644 | Too wide: after one lost disk it also excused the new disk's imports and unacknowledged edits. **Tightened:** each disk records the parents of its own attempts |
| b421a328 | Too wide: damage on any server excused a derived creation of every document. **Tightened:** only of a document whose state that damage changed |
| 9d900cd2 | An easing: two limits of 90 s became the convergence timeout, also without a crash. **Restored,** unless a server has crashed |
| 5146215f | Lax: any 404 of a sharded hub's status passed. **Tightened:** the hub must list no replica |
| f8369e0e | The depot's new upstream is right, since a restored hub awaits it. It also shortened a depot's absence from 10 minutes to one, without saying so. **Restored** |
| 23fc9a1d | Right: no real link delivers 32 KiB at once after silence. It hid bug 645, which now has its own test |
| 0031da54 | Right. The ratio of 1.5 already failed on its parent, with the same 17,365 bytes against 9,021. The new bound allows 15 bytes a document, and 13.9 are used |
| 3dd1a6cf | Right: the bound of 85% is unchanged. It no longer covers a first sync of 600 documents, for which the manual promises no figure |
| 58aa87ad, 953b6bad | Stricter: each removes an exemption. The test of a report without a proof keeps its assertions |
| ae345342 | Adds a fault. It forgets what the rolled-back server had shown, as case 34 allows |
| 526bb8c7 | Right. Only the new subscribers may lack an order, and only one that has left their channel |
| 0d77f924 | Adds a variant, which omits the recovery and damage checks. The other variants are unchanged |
| Seed 730009271 | Right by `dropping.md`: a stock push to a tablet without the document requests a creation, and moves nothing. It excuses a removal only below an ancestor outside the subscription |
| ec6340af, 641b7496, 712ec061, 49a9d20c, 4487545c, fe207db8 | They add faults or checks, or adapt a fixture. No existing limit or assertion changes |

## Cases without a fix

| Row | Can a change fix it? |
|---|---|
| 6 | No. More records would make it rarer, but the damage can take those too |
| 15, 49, 131, 132 | No. The data is on no server, or the stock client sends no request that could fetch or return it |
| 95 | Not while tablets of 0.4.0 must edit the result. The refusal is immediate and loses nothing |
| 254 | **Yes:** a connected depot can ask its hubs. Moved to the known issues, with a test |
| 286, 408 | No. Each has two runs with equal inputs |
| Seed 463817 | No. A longer checksum would only make it rarer |
| A move by a depot of 0.4.0 | No. That release stored no source, and the quarantine loses nothing |
| 19, 24, 34, 90 | No. Each node's inputs equal those of a run in which it must act as it does. 19, 24 and the remainder of 15 have no expected-failure test |
| 22, 168 | No. A legitimate client sends the same bytes |

## A test hub's identity key (30c4fc73)

`TestEmptyServerRestartedBeforeItsFirstSyncRefusesRevokedTokens` failed in up to a third of its runs: its catch-up took 175 to 185 simulated seconds against a limit of 180, where 0.4.0 took 126 to 130.
The fixture gave a hub a new identity key at each start, and each key adds a pin for every earlier one, so the hub pushed about 95 records. It now keeps its key, as a real hub does, and takes 136 to 142 s.
The limit, faults and assertions are unchanged. A second model found it as strict, except that the test no longer loses an identity during a recovery.

A real hub that loses its identity key repeatedly also adds pins quadratically. The remaining 8% over 0.4.0 is unexplained.

**Tried first.** A heartbeat that falls due during a blocked write is still sent after it, 13 times in this test. Suspending the schedule during a write removed those, but most runs took as long, with offers in place of pushes. It was not kept.
