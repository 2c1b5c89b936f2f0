# Dropping reassigned documents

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
