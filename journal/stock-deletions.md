# Telling a stock deletion from a resolution

## Problem

A stock replicator sends the same kind of tombstone for a deletion and for the losing leaf of a resolution. After the switch to package `routing`,
the store judged each tombstone at once, by the stored leaves. That was wrong both ways:

- A resolution whose tombstone came in an earlier request than its winner left no live leaf for a moment, and became a false delete conflict.
- A device that edited and then deleted a document offline sent a tombstone whose parent no stored leaf descends from. It counted as a resolution,
  so a concurrent edit revived the document without a listed conflict. Only the offer, a sole tombstone, tells the two apart.

The evidence is the store's tests and real PouchDB; no rates were measured for the store. The model's rates are in `stock-push-at-a-lagging-hub.md`.

## Options

| Option | Result |
|---|---|
| Mark at once, and override the mark when the winner arrives | Not built. A restart or a failover between the two requests gives a false conflict, and the override would also hide another device's real deletion with the same revision id |
| Judge every offered tombstone when the last leaf arrives, with no memory | Not built. An old resolution's tombstone, whose parent a later winner descends from, would become a deletion |
| Persist offers | Not built. It makes every `_revs_diff` a write, and closes only the case of a restart between the offer and a split push |
| **Remember offers in memory, and defer a tombstone until its offer is complete** | Chosen |

## Decisions

**An offer is keyed by credential, id and missing revision,** so two devices that share a user do not replace each other's. The cache has 32,768 entries.
`Edit.OfferedLeaves` copies it into the edit, and so into a pending record: a hub judges a forwarded tombstone by the offer that the depot saw.

**A document with neither a live leaf nor a deletion mark is still waiting.** Its next leaf judges its tombstones, which covers an offer lost by a restart.

**An ambiguous tombstone of a pruned revision is now a deletion** (bug 258). Release 0.4.0 took it for the resolution of the device's false conflict, which needed three
special cases. A false delete conflict costs a resolution; a missed one silently revives an order. Likewise a copy from CouchDB now lists its edits against deletions,
because the result must not depend on whether the document was new.

**A tombstone of an unknown id is acknowledged.** PouchDB sends only that for a document that it has created and deleted offline, and at first it was quarantined.

| Option | Why not |
|---|---|
| Create the document without channels | Its real creation, arriving from a depot, would be quarantined as another document, and the author could not re-create it |
| Store it in a tree without an assignment | Any credential could plant a deletion for an id that has not arrived yet |
| Acknowledge and drop it | The deletion is lost if the document is only on a lagging server |

It is a pending record with `AwaitsDocument`, outside the quarantine and its quota, which is judged when the document arrives. It expires after 30 days or 1,000 later ones of its sender.
Storing 1,010 took 0.8 s on an in-memory file system. A disconnected depot still counts them against the quota, because it cannot tell them from a former crew's deletion.

A later lead said that such a tombstone is refused. It is not: PouchDB 9.0.0 pushed one with and one without `channels` to a hub and to a depot, and then created the id again.
It reported no failure, the other hub got the new document, and the quarantine stayed empty.

**A revision that the server already has is acknowledged** if the document came from a stock peer with unseen ancestors. Otherwise each PouchDB device would get
a `forbidden` row for every old tombstone after a migration. That confirms a guessed revision id of such a document, as 0.4.0 did.

## What was given up

Release 0.4.0 let a shared revision id prove that a device had held a migrated document, and adopted its channels. That was most of `adoption.go`, and a source of access bugs.
Such an edit now waits in the quarantine, and a device that missed a deletion before the migration keeps its copy (bug 15).
`docs/limits.md` lists the pairs of histories that remain ambiguous.
