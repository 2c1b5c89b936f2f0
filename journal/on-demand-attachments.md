# Attachments on demand

## Problem

Sixty crew photos took a tablet from 11 to 183 MB, and it was not caught up until it had them all. The rule behind that, a leaf never without its attachments, also made
every node a full copy, let any node push any state that it held, and made an absent file proof of damage. Relaxing it breaks each of the three.

## Measurements

`BenchmarkCatchUpWithPhotos`: 300 of 3,000 orders change, and 60 of them gain a 3 MB photo. The link has a round trip of 100 ms and 20 Mbit/s, without TLS or loss. The first two rows are three
alternating runs of three catch-ups, on a busy machine; the last is one catch-up.

| | Time | Bytes |
|---|---|---|
| No photos | 330-338 ms | 87,600 |
| Photos on demand | 334-342 ms | 91,300 |
| All photos | 72.7 s | 180,500,000 |

The target was 1.2 times the first row. The difference is the metadata, about 62 bytes for each photo.

## Decisions

The options that lost were compared by reasoning, and not built.

| Question | Lost | Chosen |
|---|---|---|
| What tells "not downloaded" from "lost"? | A flag on the database, which hides the loss of a photo that is not uploaded. The blob index, which a repair drops | A marker for each reference, in the merge's commit or durable before the eviction |
| How does content travel? | `Fetch` in the session: a manual link has none, and an opened photo would queue behind a catch-up. CouchDB's URL: it names a revision, which may exist only here | `GET /{db}/_attachment` by document and SHA-256, into the same resumable files |
| How does a depot relay? | Streaming through, which needs a second reader of unverified partial files | It stores the file, and answers 202 with its progress meanwhile. Two depots that ask each other make none, and move on |
| When may a file go? | After an acknowledgement, which is one copy. Asking two servers for each file, which fails offline, when space is needed most | The watermark that already permits a drop: two hubs hold the document's state |
| Does a single hub permit eviction? | Yes for downloaded files, as for drops | No. The file may be the only other copy |

## The offline edit

A tablet edits an order offline, and the new leaf keeps a photo that it never had. Meanwhile the photo is removed, and collected 5 s later. No node has it, a hub accepts no leaf without it, and the edit is stuck.

- Removing the attachment automatically would unblock it. But a refusal does not prove that the content is gone: the hub may be restoring, or another may have it.
- Keeping removed content on every hub would change the disk use of fleets that never use the mode.
- So servers retain it for 30 days once a `Hello` has told them of an on-demand node. Depots do too, because a photo can be added and replaced before any hub sees it.

The same edit after a reassignment needs a former reader to refer to content of a document that it can no longer read, and a depot to fetch content of a document that it has dropped.

## What failed

- **A digest became a credential, twice.** A depot takes its upstream's answer as proof that a document has the content. A hub that forwarded the request under the depot's wide grants found the file of another document, and served it.
  And a depot's download for a client counted as sent by that client, in any document. Both now use a handle without grants that is named after the document.
- A one-shot sync does not wait for the acknowledgement that covers what it pulled, so a manual link could evict nothing until its next sync. Waiting would add a round trip to each catch-up. The download's response
  now carries the digest of a state that two hubs hold.
- An eviction that found a file in use was never repeated: 4 of 1,000 seeds stayed above their budget.
- A late acknowledgement of a replaced session between hubs restored an exclusion, which no later one withdrew. That blocked eviction in 5 of 1,000 runs of one test, and in none of 1,600 after the fix.
- A pinned file that a reader found damaged was not downloaded again before the next change, and an offline edit was refused after its credential had lost the channel. Each took about 10,000 seeds to find.
- A refusal by a depot that lacked the content stayed in the status after a hub had stored the document.

## Planted bugs

About one seed in eight has on-demand links, as does one in four with unreliable links.

| Planted | Caught by |
|---|---|
| Evict after one server's acknowledgement | `premature eviction` in 11 of 855 seeds, first in seed 15 |
| No retention | `no convergence` in 1 of 1,000 seeds |
| Evict with a single hub | None of 1,000 seeds; `TestSingleHubPermitsNoEviction` |

Those seeds replace a disk only after the fleet has converged. Before that, the loss may destroy the only copy of content that a leaf elsewhere refers to, and that leaf then waits for its app.
