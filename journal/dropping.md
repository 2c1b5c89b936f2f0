# Dropping reassigned documents

This entry describes the rules of 0.2.0. [residency.md](residency.md) replaces its stubs of documents that were never held, and its routing of conflicts.

## Problem

A work order that leaves a tablet's channels must leave the tablet, but a copy that is dropped too early may be the last copy of an edit. Depots must pass the news on without holding the document, and stale peers keep offering it.

## Options

| Option | Outcome |
|---|---|
| Send the new state, and let the tablet decide | Gives a former holder the bodies of another crew. Kept only for ad hoc replication with a credential that may read them. |
| Drop on a bare "removed" notice | Loses an offline edit made before the notice. Rejected on paper. |
| The tablet asks two servers itself | A tablet usually reaches one. Rejected on paper. |
| **The notice carries the server's summary, and is confirmed once a second node has acknowledged that state** | Chosen. The tablet drops only if that summary covers its own. |

An unconfirmed or insufficient notice leaves a marker, and marked documents are requested again in every session. That one mechanism also covers a narrowed subscription, a document created for another crew, a stale copy that arrives over a stub, and the repair of a corrupt record.

A stub keeps the confirmed summary as a witness, never merged, so that a depot can confirm the removal to its own tablets. Tablets keep stubs too, even of documents that they never held: otherwise a stale upstream could deliver the old state after the tablet's checkpoint had passed the notice.

## What the simulation found

The rule itself held. Every failure was in what a node believes about its server; [simulation.md](simulation.md) has the seeds.

- A depot that narrowed its subscription confirmed removals over sessions in which it had vouched for the channel; one that widened it vouched before the backfill. It now announces only backfilled channels, and ends its sessions when that set changes.
- A stale hub's answer cleared the marker that a current hub's notice had set. The marker now keeps the announced summary.
- A link change that failed on a full disk left a depot with no link, so it took itself for the single hub and confirmed the removal of an edit that only it held.
- A tablet that had lost a grant kept offering its old documents to a depot that could not recognize them. A refusal by a partial server now leads to the next upstream.

## Who counts as a holder

"The rule itself held" was wrong: the simulation had no depot with a depot as its upstream, and its check counted any
server. With two depots that list each other, the one that was about to drop acknowledged the state, the other counted that
as the second copy, and an edit that had reached three nodes was left on one disk.

| Option | Outcome |
|---|---|
| Count a depot only if the document is in its subscription | Rejected on paper. A stub relays its confirmation, so a depot that narrows its subscription can be confirmed by a stub that counted that same depot. |
| A depot and one hub suffice for a tablet, two hubs for a depot | Safe, and needs no protocol change. But nothing behind a depot whose upstream is a depot would ever be confirmed. Not built. |
| A depot asks its upstream about each removal | Not built. The first request always fails, so a tablet that syncs once a day needs two days. |
| **Only hubs count, and each acknowledgement to a depot reports what the hubs hold** | Chosen. One watermark per link, which passes through any chain of depots and is always grounded in two hubs. |

Two details were not obvious. A busy hub is always ahead of its peer, so a depot must keep its oldest unconfirmed
acknowledgement, not its newest. And an acknowledgement before the end of the feed proves nothing about a document that has
changed again, because its entry has moved past the position.

`checkDrop` now counts only hubs. On the old rule (before b285ad7), depot cycles alone failed 6 of 4,000 seeds, all with one hub and a depot
as holders: random partitions never lasted long enough to close the cycle. With an action that cuts off the hubs for 90 s, seed
152 failed with `depot0: unsafe drop: [1-8861cc] is held only by [depot1]`, and four more of 4,000 did likewise.

## A stale upstream after a stub

A stub ignores the offers of later removals. If a stale hub then delivers a state from between two reassignments, the current
hub's checkpoint is already past the removal of that state.

| Option | A catch-up after 3,000 former documents changed | Other cost |
|---|---|---|
| Request every removal, and keep the witness current | 35,457 bytes, 3,000 record reads on the hub, 3,000 new feed rows on the tablet | |
| **Request a state that replaced a stub once from each upstream epoch** | 26,299 bytes, no read, no row | 45 bytes per returned document after an upstream restarts (133,630 for 3,000) |

The loser is the deletion of one condition, `holding.Dropped`, in the receiver, and was measured as a build overlay. These
documents have one writer, which flatters it: a removal carries 10 bytes per writer id. Matching the upstream's whole epoch log
would avoid the cost per restart, but two hubs restored from one backup share their older epochs.

## Hiding

Waiting for the second hub also delayed the news, so a crew kept working on an order that was no longer theirs. Now a removal
that covers the local state hides it at once. It is a flag on the record, not a second keyspace, so attachments, backups, repair
and the upload need no second path. Only the link's own handle reads through it.

- A removal that does not cover the local state hides nothing: after the upload the order is back, as a conflict.
- Any state from an upstream makes the document visible again. A stale hub cannot be told from the survivor of a lost
  reassignment, and staying hidden would not converge.
- A client's push that the removal covers does not, or every stale tablet would bring the order back on its depot.
  The removal must prove that, with valid checksums: in seed 795 an inflated counter hid a new offline edit.

## A single hub

Keeping every removed document for a restore would fill tablets with photos that they only downloaded. So a record has a flag
that all its edits came from upstream, and only the others are kept, for 30 days. Records of format 1 lack the flag and are kept. A
retained document is not requested again until then: a restore invalidates the hub's checkpoint, and the ordinary push returns it.
Dropping at once failed the simulation's new check in 113 of 4,000 seeds.

Confirming when a backup has been taken would be exact, but the hub cannot know of disk snapshots, or which backups still exist.

At first a full disk ended the retention, on the argument that new edits have no copy at all. But a refused write is reported and can be
repeated, while the dropped edit had been acknowledged, and one refused download sufficed to drop it. The exception is gone (60f8b8d), and
with it the simulation's exemption of full and small disks. The cost: a tablet that is full of its own reassigned photos takes no more
until the 30 days end, or the fleet gains a second hub.
