# Defective devices

## The problem

The merge believed every field of a state. Four single transfers from a tablet, each within its grants, did
permanent damage in d3e9d77:

| Sent | Result |
|---|---|
| Another writer's counter raised to 1,000, with a leaf of generation 50 and no path | That writer's next five edits vanished, with no alarm, after the sender was revoked |
| Generation 2^53 - 1 | No one could edit, delete or resolve the winner |
| 400,000 summary entries | No new writer could edit, and an offline edit could not upload |
| Two contents under one id, one to each hub | Equal digests; live on one hub and deleted on the other |

Listing the other fields found four more. A departed feed entry repeated the whole channel history, so 4,096
channels of 250 bytes make one edit 4 GB (computed, not run). A hundred leaves with 1,000 long attachment names
exceed a frame. Paths had no total limit. A tablet with `*` grants skipped the validation of bodies.

Refusing a bad state on arrival is not enough. A depot or hub of d3e9d77 accepts it and forwards it joined with
honest edits, which a refusal would strand. So nearly everything is accepted and made harmless.

## Counters

An inflated counter looks exactly like the truth seen from an old disk: "your writer went on to 1,000, and its
edits were superseded". These were rejected on paper:

| Option | Why not |
|---|---|
| The author remembers which edits it has never sent | A copy of the disk remembers the same, after the original has sent them: a false conflict |
| A server ignores counters of other writers | Tablets carry them between depots, and back to a restored hub |
| A keyed checksum, with the key on disk | Only the author can verify, so a hub still drops an edit whose tablet is gone |
| A hash chain or signature for each entry | 6 to 64 more bytes for each entry; a chain also ends, and then needs a new writer id |

A counter is now an ordinal and a public 16-bit checksum. It is still an increasing integer, so d3e9d77 stores,
compares and digests it unchanged, and no capability is needed. It stops defects, not forgers.

Whether the checksum includes the document id is a real trade-off. Without it, equal entries repeat across
documents and compress, but a state that is sent under the wrong id has valid counters.
`go run ./bench storm -hub-cores 0 -tablets 50 -rate 10`, three alternating runs on a busy machine:

| Counter | MB down | MB up | Hub CPU per catch-up, ms |
|---|---|---|---|
| Bare ordinal (the parent of be9e64e) | 0.633 | 0.049 | 74.6, 66.4, 65.6 |
| Checksum of writer and ordinal (be9e64e with `""` for `documentID` in `computeCounterChecksum`) | 0.633 | 0.049 | 69.6, 71.2, 66.6 |
| **Checksum with the document id** (be9e64e) | 0.638 | 0.055 | 75.2, 68.8, 71.6 |

A mix-up of documents is a likely defect, so it was worth 1.7% of the bytes. A checksum can be derived from the
rest, so a later wire format can omit it.

Counters of d3e9d77 have no checksum. Three weaker guards protect them: a counter above the sum of the leaves'
generations is impossible, as is one dot on two revisions, and a leaf has no descendant if every other path passes it.

## Two contents under one id

Putting the content in the digest would make every digest differ from that of d3e9d77. Choosing one content loses the
other, and cannot be told to a peer that already holds the id. Giving the revision one child for each content needs
nothing new from any peer: the children's paths supersede the contested id.

Detection uses the dots. Two origins give two dots, and a leaf that gains a dot is compared. A device can send one
dot with two bodies, so a server hashes each leaf from a device or depot, and adds its own dot if the id does not match.
Merging batches of 2 KB documents from such a sender went from 34-47 to 55-56 µs for each; a catch-up has about 30.
From a hub it was 21-25 µs before and 22-25 µs after, with 33 allocations instead of 31. A batched write of a
30-byte document went from 19-20 to 22-24 µs.

## Generations

Any limit has a last value, and a lower limit for imports only moves it, since honest edits beyond it must sync.
Raising the limit breaks JavaScript clients and d3e9d77. Removing the leaf by its dot makes the guard of d3e9d77
reissue it. What remains is to turn the leaf into a tombstone under its own id, and to continue on a new root.

## Sizes

With two fixed levels, whoever fills a document blocks everybody. Counts never shrink, so the only thing to ration
is who may grow them. The last 1/64 of each limit is now a quota for each credential. The levels rise along the
route (1, 2, 8 and 12 times), so that a depot can forward what it has accepted. The quotas are in memory: a
defective device gains another 1/64 at each restart of its server, which leaves about 400 restarts to revoke it.

## What the tests found

| Found by | Wrong guess |
|---|---|
| `TestGuardsProtectUncheckedCounters` | That a reissued leaf is safe. The next union of dots put the covered one back. A reissued dot now displaces the others. |
| Reasoning about the path guard | That it ends. A device can give two nodes different paths for one id; one then reissues forever what the other drops. Paths now save a leaf once. |
| Tracing `TestDefectiveLeavesLeaveDocumentWritable` | That there are only two contents. A split would supersede a third on another node. A child's hash now ends in a tag of its parent, which tells that node to keep its version too. |
| The same test, seed 0 | That a dot which the summary covers needs no comparison. A reused one joined an honest leaf and got it dropped. |
| A unit test | That the blob store knows an attachment's MD5. Correcting a wrong one would read the file, so it stays as sent. |
| Reading each caller of `Dominates` | That only merges and removals act on a summary. After a lost grant, the hub acknowledged a covered offline edit unmerged, and echoed the device's own summary as a removal, which passed every guard. Both now use `Proves`. |
| `TestContentsUnderOneReissuedDotAreCompared` | That the server's dot on an unverified id stays. A reissued dot outranked it, and two bodies had equal digests again. |
| `TestUnfetchedEqualLeavesDoNotCountAsGrowth` | That a compared leaf has its body. Each one still to be fetched counted as two new leaves, so about 33,400 equal leaves would exceed a device's limit. |

## What remains

A counter that jumps in a device's memory covers only that device's edits. Another writer's counter with a valid checksum
erases an edit if a higher leaf has no path through its generation and the author has restarted before it pulls.

A device that has lost its grant gets a removal only if the server proves its summary. Under an inflated counter that never
happened, and the document stayed visible (simulation seed 740964), so finding the device's leaves in the revision tree now
suffices too. [Bug 70](bug-70-defective-counter-blocks-removal.md) covers pruned leaves, and
[bug 22](bug-22-defective-device-erases-edit.md) narrows the counters that are believed.

The server's dot sends each leaf with a foreign id back to its sender for comparison. For an upload of 20,000 such
branches, a tablet used 1.5 s of CPU, against 0.4 s in d3e9d77 (one run each, on a busy machine).

The limits of a device cannot return to 4 times that of a write without raising all others: one device could then fill
two hubs to a depot's limit, and its depot could no longer forward the document.

`BenchmarkComputeRevisionID` went from 12.4-12.7 to 8.3-9.8 µs once it stopped searching validated bodies for duplicate names.

## A dot that is dropped

A depot added its dot to a roaming tablet's imported order, forwarded it, dropped it and replaced its writer id. The tablet's next
sync pushed the order again, so every sync changed every such order on the hubs (small-disk seed 120 of 0583429).

Letting only nodes without a subscription add dots is the simplest rule, but a hub does not verify what it pulls, or what a depot with
full grants pushes. So a depot still adds its dot, except to a document that it has removed or whose history has none of its channels.
In `TestRoamingTabletDoesNotRewriteImportedDocuments`, four syncs caused two or three changes on the hub before, and none after.

Seed 7219915 of bc1046f found another way to lose that dot: the device inflates the server's own counter, and the unproven dot gives way
to the device's. On two servers that left equal digests over different bodies. A server that loses a dot so now adds a new one.
