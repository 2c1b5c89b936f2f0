# A status that is true

## Problem

Scripts against real processes showed five false figures in d3e9d77.

| Symptom | Cause |
|---|---|
| 0 pending edits while a restored hub lacked 400 | One watermark that only rose. Acknowledgements with more than 256 documents set aside were also ignored |
| A tablet was caught up while the hub refused its edit | The depot had accepted it, and no message carried a refusal downstream |
| A tablet was caught up without a newly granted channel | Nothing compared grants with the subscription |
| A synced peer hub's lag grew | Two hubs have two sessions, each direction runs in one, and neither session alone is caught up |
| A disconnected depot had 0 `changes_pending` | The figure was the download of the last session |

Reading each figure's source found more. `refused` listed documents whose attachments were only in transfer. The
set-aside metric was the length of two lists that end at 256. Latency percentiles covered the first 4,096 catch-ups of
an interval. Traffic counters omitted open sessions. A connected tablet stayed caught up during a download.
`last_complete` aged while a link was idle. The lag metric was absent for a link that had never caught up. A continuous
`_replicate` ended with its process, without a message.

## Pending edits

| Option | Result |
|---|---|
| One watermark, lowered to each server's checkpoint | Rejected on paper: every failover to a server without a checkpoint would report all documents as pending |
| One record per server, lowered when its checkpoint is below its own acknowledgement | Chosen |

The server's `Subscribe` already carries its checkpoint, so this needs no new message and works against d3e9d77. Only
the first `Subscribe` of an epoch counts: a running server loses nothing, and a concurrent session may read an older
checkpoint.

After the restore the tablet reported 400 pending while 354 were missing, because a receiver acknowledged only whole
pages. It now also acknowledges every 3 s while attachments finish, and the figure was 356.

Identifying a server was the hard part. Names are optional, an incoming session has no URL, and a cloned disk shares
epochs. The first version discarded every record without a URL; 2 of 1,000 simulation seeds then showed a permanent
backlog for a synced peer. The second let a clone inherit its source's URL, which failed 1 of 900 seeds. Another seed
found a device whose set-aside count stayed above 0 while it was caught up.

The simulation's first check of a lost disk waited for an acknowledgement, by which time the upload was over: with the
fix reverted it failed none of 800 seeds. It now runs right after the server subscribes, and fails 13 of 2,000.

## Refusals behind a depot

Withholding the depot's acknowledgement until a hub has the edit would be exact, but no tablet would catch up while its
depot is cut off. So the depot sends a `Notice` afterwards. A client learns only the ids in its own channels, or those
that it sent.

A depot that knows only 256 ids cannot tell whom the rest concern, and must report them to everybody. In a test with
301 refusals behind two depots, an unrelated crew showed 200 pending edits. Lists between servers now have up to 4,096
entries.

Depots can be each other's upstreams, so a notice carries its relay path. A hop limit was rejected on paper: with a
lasting refusal in a cycle the count would wrap, and send notices for ever.

Continuous sessions between peer hubs carry no notices, but one-shot ones did, so a hub kept a relayed refusal for
ever. The first 1,500 seeds missed that. A hub now ignores its peers' notices.

Review found two more by reading; 3,000 seeds had passed. A one-shot sync with a second depot left the newest record, so
the continuous session's later notices had no effect and the tablet stayed caught up. Such notices now apply to every
record. And removing a depot's link did not end its clients' sessions, so they kept its refusals.

The relay path first held replica ids, so a clone of a depot ignored the notices of its source. It now holds epochs.

## Unsubscribed grants

Following the grants automatically would download channels that an application left out on purpose. Clearing
`caught_up` for any unsubscribed grant would leave such an application never caught up. The link therefore remembers
which channels were left out when its subscription was first used, and only later grants clear `caught_up`. The server
reports the grants, because a named user has no token that the client could read.

## Lag

Combining a pair's two sessions fixes an idle pair, but with writes more frequent than round trips a session never
settles. Lag is now the age of the last acknowledged page that reached the end of the feed.

## Stored replications

At first a stored continuous replication also resumed after a restore. That revived one that had been cancelled since the
backup, and let a test copy write to the original's target. `IncarnationID` cannot tell these cases from a restart: it
also changes after a torn write, and a copied directory keeps it. The copy marker's time can, except in a block-level clone.

## Who learns of a relayed refusal

Three faults had one origin: a depot knows too little about whom a refusal concerns.

**Too many clients.** Raising the list from 256 to 4,096 had only moved the point past which every client is told. Guessing the
unlisted documents from the depot's feed was rejected on paper: an accepted edit looks the same there. A session cannot set aside more
than 131,072 documents, so under `CapabilityAllRefusals` a depot gets that many, and nothing is unlisted. An older hub or a resumed
session still sends a bare count, which goes to everybody because it might be anybody's.

**Too few.** An author that does not read the document's channels was recognized by the origin of the feed entry, which any later
change erases.

| Option | Outcome |
|---|---|
| Tell every client that may write a channel | A write-only grant could then list other devices' ids |
| Send hashes of the ids | Ids can be guessed, and the count leaks |
| **Tell a client that this session has sent an unconfirmed removal** | Chosen. It asks about such a document in every session, and the removal has passed the access rules |

The notice is written before the removal, or a one-shot sync could end between them. A device without a subscription gets no
removals, so it still depends on the origin for a channel that it only writes.

**No remedy.** A tablet whose grants are wider than its depot's saw the refusal, and stayed. It now moves to its next upstream, as after
a direct refusal. Requiring `write=*` of depots would have widened grants and rejected existing fleets. The crew's other tablets move
too, until the refusal ends, because a notice does not say who wrote the edit.

## A first sync's percent fell

The report blamed `maxFirstSyncCount`, which only happens to be 65,536 too. There were two causes. The sender counted its feed only after 2 s, and until then
reported the rest of one page as the total. It then counted 32 pages, and more only when those were sent. It now counts as soon as the feed exceeds a page, and 32 more pages with each that it sends.
A catch-up of up to 2,048 documents is not scanned twice.
