# Testing links that never recover

## Problem

d3e9d77 passed 20,000 simulation seeds and could still sync for ever on a link that resets, with nothing delivered. Two properties of the simulation hid that. It removed every fault before it required convergence. And its fleets had at most 20 small documents, so a whole catch-up fitted into the first 50 KB of any connection. Keeping the faults on would not have been enough by itself.

## The check

`simulate -unreliable` gives every connection a budget to the end of the run, at 64 kbit/s: a lifetime of 5 to 20 s, or a reset once either end has read 33 to 100 KB. A tablet and a hub each write a backlog while they are separated, twice, so that the second time both hold older states. The ordinary random faults and the convergence check follow, on the same links.

| Question | Options | Choice |
|---|---|---|
| What is progress? | Durable bytes per connection, which is the invariant itself; or documents that arrive | Documents. Bytes would need the product's own word for what it has staged, and a status of 99% was part of the fault. Some small document of each direction must arrive in every 3 minutes, and everything within an hour. |
| How to require that small documents overtake? | Compare arrival orders; or make the large one outlast the timeout | The second: a 1.8 MB body is written first, and takes 225 s. |
| Where does a byte budget count? | At the writer, as the existing fault did; or at the reader | The reader. At the writer, a window of 1 MiB uses up the budget at once and everything written is still delivered, so nothing is lost in flight. |
| How large is a segment? | A whole write, as before; or a packet | 1,400 bytes. A write of 64 KiB otherwise arrives all at once after 8 s, and a reset loses it whole, which no real link does. |

Half of the backlogs have a document whose 60 KB body or attachment is replaced every 6 s, while its transfer takes 7.5 s. In half of the rounds a random node is killed every 45 s.

## Results

| | Sync code of d3e9d77 | Resumable sync |
|---|---|---|
| `-unreliable` seeds that fail | 24 of 24 with `no progress`, 15 of them in the upload (b9422ce) | 0 of 16 (253ad1b) |
| `bench storm -scenario unreliable`, 40 tablets | 12 not caught up after 15 minutes; median 537 s; 4.1 MB each | All verified; median 124 s, slowest 279 s; 1.15 MB each |
| `-scenario oversized`, 20 tablets | None caught up after 25 minutes and 79 MB each | All verified |

The first storm on the new code passed, and was still wrong: each tablet reported 13,272 pushed documents and moved 1.46 MB. After every reset it had failed over to the other hub, where it had no checkpoint. The reproductions and the unit tests had one upstream, and the simulation does not count bytes. A client now stays with a server while it advances (621bc12).

A later fix made a one-shot sync return once the changes that preceded it had arrived, because a hot document otherwise kept it running for ever. Every test passed, but in the `oversized` storm 9 of 20 tablets then returned without `caught_up`: a colleague's new photos counted as later changes. A sync now ends early only if each document still in transfer has already arrived twice during the call (bd90cb5).

One failure was the check's own. It separated a tablet during its first sync and then waited for a write that the simulated client never sends to a node that awaits a catch-up. A backlog now begins after the first sync.

A seed costs about 8 s of processor time, against 0.1 s for an ordinary one, so these are a variant and not a share of all seeds. They have a larger block cache: with 1 MiB, a third of the time went to the checker, which read the block of a large body again for each neighbouring document.
