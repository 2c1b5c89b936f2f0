# Checking routing in the simulation

## Problem

After the switch to assignments, 12 of 30 seeds failed. The checks knew neither pending records nor the quarantine, and derived
the right to upload from a copy of the old admission rules, with one exemption for each of their bugs.

## Decision

A second copy of `Admit` would share its mistakes, and its verdict depends on the order of events. The checks state outcomes instead:

- The channels and conflict flags of every shown state equal those that `model` derives, and each assignment has a write as its cause.
- If each move has seen the previous one, the last holds on every node that has it.
- A revision that a depot has acknowledged is in its document, in a record, or on two hubs.
- After the faults, every revision is in the document or the quarantine of each hub. A quarantined one needs a cause in the history.
- Four seeds in five then release the quarantine on random hubs, and must converge with an empty one.

The causes are coarse: any lost server disk excuses any record. Reads of a released document are not checked for leaks.

## What it found

| Seeds | Defect | Fix |
|---|---|---|
| 18, 24 | A tablet whose request was overruled subscribed to no channel of the history, and got no removal | The requested channels join the history, also in a release |
| 54, 75, 623 | Records circulated among three hubs forever | Two causes: the pull of a hidden document counted as a change, and the migration derived a routing state that each merge removed |
| 116, 144 | Two administrators' creations of one id were quarantined, where 0.4.0 listed a conflict | They are one document |
| 624 | The author of a displaced creation reported everything as uploaded | A removal without a common writer makes it upload again. A node that has only pulled the creation still learns nothing |
| 401, 1062, 1228 | The sender of a forwarded record got no removal | The depot requests one, and keeps its channels in the header |
| 786 | A depot deleted a record while the second hub had deferred the merged document | It checks both ids |
| 380017545, 380000546 | A tablet evicted a quarantined attachment, and a refusal got lost between two depots | A depot's report excludes what it has only forwarded |
| 2336 | One creation had another author through an unlisted depot, so a hub displaced the same document | A client with full access has no author name there either |
| 135 | A lagging depot's provisional creation replaced the final one | `Pull` keeps the final one |
| 680, 1461 | A released second creation returned to the quarantine | A release unites the creations |
| 5024 | A removal never covered a depot's derived register entries | It needs only the writers' entries |

## Wrong guesses

- For seed 2620, the present grant extended the history of a push that a former grant had admitted. That gave lasting write access to the former crew's documents, and was withdrawn. Such a push is refused.
- To let a mere writer bring another author's creation, `MayEdit` was skipped for a new document. The outsider histories of package `routing` failed at once. The copy now counts as the sender's own creation.
- Joining instead of replacing in `Pull` left seed 135 with two creations for good.

## Planted faults

Each ran for at most 1,000 seeds. The checks found 13 of 15, of which three only after `checkMoveAuthor`, `checkCreations` and `IsBranchDeletion` were added.

| Fault | First seed |
|---|---|
| A hub's move takes the next number; every tombstone is a deletion; no channel conflict | 1 |
| Requests are ignored | 3 |
| No deletion mark | 28 |
| The latest time wins | 54 |
| A pull drops requests | 56 |
| An overruled request leaves no history; a depot deletes a record at once | 57 |
| A new channel needs no grant | 66 |
| Distinct creations merge | 76 |
| A provisional move ignores its source | 109 |
| Former holders may not edit | 277 |
| A former holder may move; `MayEdit` is skipped | Not found |

The simulated clients are honest, and a second rule probably stops them in both cases. The tests of package `routing` find both. The simulation is no test of access against a forged state.

## Open

Of seeds 380,000,001 to 380,020,000, 26 failed at 556a9e96, and 16 of those after the fix of the depot's report.

| Seeds (380,0…) | Finding |
|---|---|
| 02043, 07208; probably 12454, 16239 | Another device, such as a clone, has uploaded a tablet's revision without a request that counts. The tablet's own push is covered, so its channel never joins the history, and it keeps a stale copy |
| 07912 | A tablet keeps one hub's issue of a creation, and the hubs another. Only the time and the digest differ |
| 13903 | A damaged tablet's salvaged state has a creation without channels, and needs a release |
| 17148; probably 17617 | A depot corrects another node's provisional move from a channel that it does not serve, and a carrier with full access makes that final. `checkMoveAuthor` does not allow for the carrier |
| 04810, 09773, 13948, 18159, 18702, 19330, 05165, 12036 | Not diagnosed. 09773 is a tablet's drop of a tombstone that both hubs hold; the last two are alarms of the merge guard |

Of seeds 390,000,001 to 390,020,000, 14 failed at 1f020d5c.

| Seeds (390,0…) | Finding |
|---|---|
| 16481 | Bug 361, fixed. A tablet creates an id on a hub, and pushes its move to a depot that has created the same id in the move's channel. The depot needs no move, and the hub's creation then holds, so the first crew reads the later body |
| 06289, 11731; probably 03221, 12801, 13122, 15751 | Bug 360, the stale copy above. A tablet that queried each document with an acknowledged, unanswered request would end the whole kind |
| 05231 | A depot lacks a provisional creation that the hubs keep. Only the digest differs |
| 00892 | A released record of a document with a defective writer returns to the quarantine |
| 06546, 07072, 15074, 16186, 07783 | Not diagnosed. 07783 exceeded 120 s on a loaded machine |

## Suspected losses and false conflicts

Nine of the eleven seeds that were tried still failed at cfb87a4c. Printing the outcome of each leaf in every merge found the causes.

| Seeds | Cause | Outcome |
|---|---|---|
| 390006546, 520005127 | A hub replayed an old record, whose tablet had claimed that no server held its leaf. The descendant had since arrived without fingerprints, so the leaf returned | A replay ignores that claim. The tablet still guards a refused edit, and a depot has acknowledged any other |
| 390007072 | A release made a migrated creation current, whose channels are the whole history | The document gets no channel |
| 464010, 390000892 | Beside an inflated counter, a released record counted as covered only if the tree retained its leaves | Fingerprints count too |
| 380009773 | No loss. A hub's import of a tombstone gave the document no channel, and two hubs held the tablet's edit | The check allowed that drop only on the importer |
| 390016186 | No loss. The grants changed while a full disk refused the new link, so the subscription was empty | The check knows that subscription |
| 461722, 380017148, 520002389 | A depot corrected a move by a client with full access. A hub counts the depot as its author | So does the check |
| 390015074, 520001614 | A tablet, or a depot that it had supplied, had discarded a leaf for a counter, without its id. A defective device made a hub reissue it, and it returned | Allowed after a guard has fired, on a node that did not write the child. The alternative erases what a guard has saved. It must still end with convergence |
| 463817 | A wrong counter passed its checksum, in a gap that the same leaf opened | No fix: a tablet that has pulled a descendant from another hub, without fingerprints, sends the same bytes. Keeping the leaf would make that failover a conflict. The device could also name the leaf as an ancestor. `TestValidCounterInAGapErasesNoUploadedEdit` |
| 460196 | A one-shot session copied its depot's relayed refusal into the record of the continuous one, so the status listed it for good. I first blamed bug 501, and then a tie between the records | Only the continuous session replaces other records |
| 521001497 | A reopened tablet evicted the fingerprints of unsent edits before its link had told it what was uploaded. With an inflated counter, no node could then end the conflict | It keeps those of its own edits until then |
| 461038, 463059 | Stale copies | Fixed with bug 360 |
