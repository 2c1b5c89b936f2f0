# Pending records

A push that a server cannot merge must reach the hubs with its attachments, survive backup and repair, and stay invisible to clients.

## Options

Only the last was built, so none has numbers.

| Representation | Objection |
|---|---|
| The pushed tree under another id | The id seeds the checksums of counters, and deleting the tree on one hub does not replicate |
| Staged items, as for stock revisions in 0.4.0 | They expire, and do not replicate |
| An envelope that a hub merges from a depot | The depot could omit its own name, and must read the hub's records to learn the verdict |
| An envelope that each receiver wraps again, except between hubs | Chosen. The verdict is the ordinary answer to an upload, and the replica reports tell when to delete it |

## Decisions

- A depot acknowledges what it only forwards, or every former crew's edit would look refused until the next sync. If a hub then refuses it,
  the depot requests the document from its sender again, and refuses that transfer.
- Later verdicts stay in memory. Two hubs with different knowledge would otherwise rewrite the reason in turn.
- An unlisted depot may forward an edit that moves nothing, which it could also make itself. The model's intersection of grants
  would quarantine every roaming tablet whose credential has no forwarder list.
- A credential without a write grant gets no record.

## The assign grant

| Sign that a hub has lost data | Verdict |
|---|---|
| A new incarnation id | Every new database has one, so a new fleet's depots would have the grant at the hub that they never use |
| A depot's rollback report | A compromised depot could give itself the grant once per start of the hub |
| The loss time in package `auth` | Covers only `_auth`, and is being replaced |
| The end of a recovery that had lost data or has brought documents, and `override-recovery` | Chosen. Adding a hub to a fleet with documents counts too, because nothing tells it from a replaced disk |

The grant is one more former grant of the depot. So it ends with the first complete upload, costs nothing for a push that is admitted as
requested, and applies to the retries of that depot's quarantined records. A depot may never report a complete upload, hence the 7 days.

## Found while porting the tests

| Finding | How | Change |
|---|---|---|
| A depot with write `*` entered the history of any document, and then got its revision ids in have sets | `TestSyncRefusesForgedDocuments`, once it forged five routing states per case | A sender that neither reads nor has created a document names no new channel |
| The author of a forwarded edit never dropped it | Two tests, and simulation seeds 401 and 548 | The depot's refetch marker announces the push's version vector, which the hub echoes. The first design asked without one, and got no answer |
| Deleting a mistyped document no longer corrected it | Two tests of 0.4.0 | An open deletion skips a forbidden move, and a forbidden creation gets a channel of its sender |
| A re-created user inherited the removed one's records | A test of 0.4.0 | Records from before the user's creation are refused |
| An on-demand tablet evicted the content of its own record | Seed 23 | Records are never evicted |
| A displaced creation with a pruned history could not be released | The simulation's log | Its record has the fingerprints |
| A depot kept a record whose content was lost for ever, and never caught up | Seeds 557 and 3710 | It forwards the push without a lost attachment, and asks the sender again for a lost push |
| The second hub merged a refused record with former grants that had ended only on the first | A flaky security test | The record notes that none was in effect where it arrived |
| A release without `--accept-move` moved the document, once a release added the requested channel to the history | The test on real processes | It also outranks the record's requests |
| Holders of a creation that a hub had displaced called it uploaded for ever (bug 400) | A tester model, on partitioned hubs | A node offers its state again, once, when a removal shares no writer with it. Doing so only for acknowledged states failed in 4 of 6 runs on real processes, where an echoed state is not acknowledged yet. Each direct holder then adds a record |
| A foreign depot called ordinary edits refused until the hub answered | A stock test | It leaves a push undecided that follows a final assignment, or is a stock revision above generation 1. Doing so for every claimed creation hid a real refusal between two depots |

## Downloads at a foreign depot

A tablet offers a new server all that it holds, and a depot without its channel made a record of each. With 3,000 downloads and one edit, in memory,
the first sync left 2,000 documents refused for the quota, the second 997, and the edit passed in the third. The syncs sent 92 KB, and the depot wrote 9,003 changes.
Behind a cut-off depot the edit never passed.

A larger quota would only move the limit, and still upload every photo twice. Instead a tablet omits the states that have no edit of its own, came from a server that its ledger
still trusts, and are outside the depot's channels. With 1,100 downloads the depot then stores one record. Own edits are never omitted, even after their echo, because the depot that took them may be gone.
If the link no longer lists the server that sent them, the downloads are pending and take the old path.

## Costs, not measured

A record takes one more round trip, for the whole state, and the fsyncs of one blob. A depot uploads its attachments even if the hub's document has them.

## Changed results

- `residency/foreign_depot_edit_blocks_roaming_tablet.py` stops in its setup, which waits for a foreign depot to hold the order.
- A refused move merges as a conflict by itself once a hub has moved the document elsewhere, because its author is then a former holder.
- A depot whose write grant lacks a channel that it holds keeps a creation in that channel refused, even after a correcting move.

## Open

- Changing a credential's forwarders needs a new token, and a record that is rebuilt from its token has none.
- A depot's report does not exclude the document of a refused record until its sender has been refused too.
- Concurrent merges of one credential can each exceed the quota by a record.
- A stock replicator past the quota gets 503 for its whole request.
- A discarded record keeps its body for ever.
- A hub repairs a damaged record only from a peer, and no test covers that. The only hub can merely discard it.
