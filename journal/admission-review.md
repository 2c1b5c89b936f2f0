# Review of admission and of hub identity

A model that wrote none of the code read it, and tried it on real processes: one hub, and two hubs with a depot.

## Findings

| Bug | Finding | How it showed | Outcome |
|---|---|---|---|
| 420 | The author of a handover reads the next crew's body or photos | Three plain HTTP requests each did it. A native push did it in a store test | Fixed |
| 421 | That author takes the order back by overwriting the next crew's edit | One `PUT` with the later `_rev` | [Fixed](bug-421-handover-taken-back.md) |
| 422 | A replaced credential moves an order of its former crew to its new one | Two native pushes, in a store test | Fixed |
| 423 | A revoked token is valid on a hub that has begun a new fleet | One replayed statement turned 401 into 200 | Fixed |
| | A disconnected depot answers 503 after 1,000 stock tombstones | A store test | The limit is now 16,000 |

**420.** An author may correct its move without a read grant, if it "has every edit". Each route took the sender's word for that. A write needed only some parent, so a tombstone
beside the next crew's live leaf did. A stub copied the attachments of a leaf that the sender could only name. A native push needed only counters, which a removal supplies,
and the merge then kept the covered leaf, because ids outrank counters. Now a correction must have each live leaf on its path, and takes stubs only from the revision that made the move.

The cost: a correction beside another live leaf, or one whose path has pruned the stored leaf, is a listed conflict. One scenario of `moves.txt` changed for that.
I considered excusing a leaf whose body names a channel that the sender reads. The next crew may have extended exactly that leaf, so it would leak.

**421.** A server cannot tell the author's own later revision from another's, because leaves record no credential. Allowing a correction only directly on the move's revision would close it,
but would also turn an honest move, edit, upload and correction into a conflict. That was not tried. Recorded authors would close it without that cost.

**422.** The present grants of the creator add a requested channel to the history. The former grants hold the current channel, and need no write grant for a channel of the history.
A former grant now moves nothing into a channel that the present one reads, unless it writes that channel itself.

**423.** `root` should show that the sender is of this hub's fleet, but any new token names such a key. The identity key outlives the disk, so old statements verify.
A sender without a credential can no longer add a key or a password that is older than the hub's oldest key.

**Tombstones.** Dropping the oldest, as a hub does, could lose a roaming device's deletion, and a stall costs only time. So they have a quota of their own.
That moves the limit and does not remove it. A restarted depot without hubs accepted 1,200 in 7.9 s, on a busy machine.

## What held

- A former crew's move is refused as a write, and is a conflict as a stock push. A creation of another crew's id goes to the quarantine. Neither reads a body.
- An import of another creation's `_revisions.routing` is refused for a former crew and for an outsider.
- A move through a disconnected depot applies if the credential lists that depot, and goes to the quarantine otherwise.
- `POST /_statements` answered 17 empty, malformed or oversized bodies with 400, 413 or no effect, and reset the connection for 5 MB. A replay does not undo the revocation of a key.
- A hub without its disk and its identity file recovered from its peer.

## Remarks

- Two hubs with one identity file still exchange revocations, but nothing warns. The key is then listed under one hub's name, so revoking the other's credential does not end the trust in it.
- By reading: `mayHaveHeld` tells any writer whether a revision id that it guesses is stored, for a document that came from a stock peer above generation 1.
- By reading: a device that may write another crew's channel can create an id there and correct it to its own. A tablet's later creation of that id then merges as a former crew's edit. Random ids avoid that.
- Migrated assignments, the assign grant and the connection limits were only read.

## The remarks, tested

| Finding | Test | Outcome |
|---|---|---|
| `restoreCreator` | An unlisted depot sends a hub without the document a write-only creation in the tablet's name, and a correction. The real creation is the same one, so its body moved to the depot's channel | Fixed: the name is restored only for a push without a move. An honest correction through such a depot now waits (bug 480). The hub gets the same bytes in both cases |
| `mayHaveHeld` | A stranger's push of a stored id was acknowledged, also for later revisions and for a stock device's own creation | Fixed, but for revisions up to an administrator's copy. There a former crew sends the same request |
| A planted id | A writer creates an id in another crew's channel and moves it to its own. That crew's creation merged as an edit | A native creation goes to the quarantine, if the first is distinct and outside the tablet's channels. See below |
| One identity key on two hubs | The pin names one hub, and nothing was logged | The other hub logs an error with the key's id. Revoking that key gives each hub a new one |

A planted document that stays in the crew's channel is one that the crew may read and edit, and its creation of the id is a conflict with that. A stock creation has no request,
and with a pruned path it equals a former crew's edit. Both remain, and random ids avoid them.

Peers cannot refuse a shared key: a renamed hub also pins one key under two credentials, and a holder of the key can claim any name. Only revoking the key ends the trust in it.

## Changed tests and checkers

| Change | Verdict |
|---|---|
| 3147d5bb: no check of visibility for a released document | Too wide. Without the exemption about 20 of 4,066 seeds fail. It now covers only the released branches |
| e1b94884: the defective device | It tested the checksum after inflating the counter, and so omitted wrong counters of ordinary writers too. It now omits only a register's successor |
| e1b94884: false conflicts after a lost disk | Kept. The check is new in this release. Seed 2797 needs the exemption |
| 72840ebe: seed 546 replaced by 972 | Both pass, and both run now |
| 33521e1e, b42d427f | Kept, but they record a regression: a full tablet defers the assignment of each of its creations |
| `test/faults`: `releaseLostMoves` | Kept. It releases for two reasons after any server's disk loss, so in random runs it could hide a fault of the assign grant. Only one fixed scenario counts the releases |
| 20a13f7f | The checker is stricter. The tests of 99, 108 and 311 now expect less, for the reasons in `hub-identity.md` |
| 2302bda6, a54b2cef, 226e1350, 8f1ca3c5, `import_routing_test.go` | Kept |

The removed tests of c5693fee and the scenarios that 2c5d6e1d omits were not compared one by one.
