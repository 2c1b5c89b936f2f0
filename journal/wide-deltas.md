# Deltas of wide documents

## The problem

Tombstones count towards the 16 leaves of a narrow state, so a hot document became wide on day 8 of the workload. A wide
document had no stamps, and was only offered: the receiver answered with a 1,161-byte sketch, and got a whole body. At a
round trip of 300 ms, a live edit took 7 times the bytes of a young document's, and 0.46 s instead of 0.16 s. After a year
such a document has 716 tombstones and 1,000 version vector entries, none of which may be removed.

## Options

| Option | Outcome |
|---|---|
| Raise the narrow limits | Not built. Each entry lists every leaf, and each edit rewrites them, so the cost grows with age |
| A stamp in each part of the wide state | Not built. The sender must load the whole state under its lock to find the recent parts, and bodies need a second stamper |
| A stamped window, which the receiver expands against its own window as a narrow state | Fails on paper. Windows are ordered by local arrival, so two nodes do not hold the same one, and an entry's checks cover every leaf and the whole version vector |
| **A stamped window, of which only the part after the base is sent** | Chosen |

## The design

The record of a wide state ends with a *window* in the form of a narrow payload: the winner, every live leaf, the newest
tombstones up to 64 leaves, and the 96 most recently changed version vector entries. The stamper and the fork work on it unchanged.
Each commit builds it from the previous window and the parts that it flushes, so an edit that loaded only the winner still loads no tombstone.

- **The sender** reads only the record. It removes the tombstones and entries that are older than the base, and encodes the rest as
  an ordinary entry, after a marker byte and the digest of the whole state. The window stores the highest stamp that has left it.
  An older base gets an offer as before, because a failed entry with a reference would cost one more round trip.
- **The receiver** expands the entry against its window. It assumes that the sender has all its other elements, except its live
  leaves and the leaves on the received paths. If the digest confirms that, it builds the transfer with which a sender would have
  answered its sketch. So merging, admission, and changes between expansion and merge need no new code, and a wrong assumption costs a request.
- **A tablet with unacknowledged edits** first undoes them: it removes the elements of its window, and adds those of the window's fork.
- **More than 8 live leaves** mean no window, and the commit returns before it reads anything.

## Results

| | Before | After |
|---|---|---|
| A live edit at the 16th resolved conflict, against a young document's: bytes; time at a round trip of 300 ms | 7×; 0.46 s | 0.9× (197 bytes); 0.16 s |
| `TestAgedDocumentsArePushedAsDeltas`: bytes of a catch-up of 4 documents with 2 edits and 2 tombstones each | 6,656 | 1,740 |
| The same with an offline edit of each: bytes; round trips | 13,381; 4 | 3,462; 2 |

Two of that test's 40 entries failed at first. An entry names the held end of its path by one byte of a fingerprint, and the receiver took the first
match, which was on the branch of a tombstone. It now tries live leaves first.

The first window had 16 leaves, so that the parser and the decoder kept their limits. It passed the live reproduction, and gained nothing in the storm:
a tablet there is away for three weeks, and misses 41 tombstones of each hot document. KB per catch-up in `checkpoint+aged`, with 10 tablets on loopback,
one run each. The machine was saturated, so no time or CPU is recorded.

| Age in days | No window | 16 leaves, 64 entries | 64 leaves, 96 entries |
|---|---|---|---|
| 30 | 246.5 | 247.6 | 182.4 |
| 365 | 260.0 | 259.3 | 195.8 |

The last column also has the other changes that landed in those minutes. In the run of 30 days, no traced entry failed on a tablet, and 16 of 36 failed on the hub.

An edit beside 2,000 live branches makes 98 allocations before and after. An edit beside 700 tombstones (`BenchmarkEditBesideTombstones`, window of 16 leaves)
took 1.1 to 1.4 times as long in three alternating runs on the saturated machine, and made 190 allocations instead of 106.

## What remains

- The target for the aged catch-up is 170 KB. The cause of the 13 KB between the ages of 30 and 365 days was not traced.
- A hub has no fork, so a pushed entry fails if the hub has an edit that the tablet lacks. That is the likely cause of the failures above, because ten tablets edit ten hot
  documents at once. The undo log of the wide state could supply the earlier state.
- The window of 64 leaves adds about 10 KB to each commit of an aged document, by estimate. Its time was not measured.
- A receiver that has missed more than 63 tombstones, about a month, still needs a request.
- The commit that makes a document wide starts a new window, so each receiver requests it once.
- The window repeats the paths of its live leaves, 17 KB at `revs_limit` 1,000. Shorter paths would need a flag, because a path that is sent as complete must be.
- As for narrow states, an entry fails if the receiver has an unsent leaf of a generation below the received path.
