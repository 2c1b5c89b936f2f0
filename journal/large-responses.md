# Responses with many large leaves

**Problem.** A handler renders inside the store's callback and writes after it, so a slow client holds no lock. The leaves of one
document can exceed any buffer. The first version read the document again after each flush, and silently omitted a leaf that had
been extended. The second aborted the response instead, which for a constantly edited document happened on every attempt.

| Option | Verdict |
|---|---|
| Buffer everything | Memory is unbounded |
| Spool to a file | The document's lock is held while all of it is written, and reads fail on a full disk |
| Send a superseded leaf's descendants | The answer matches no version of the document, and pruning may have removed the link |
| Keep the iterator | It keeps memtables and replaced tables alive |
| **A Pebble snapshot and a copy of the tree** | Keeps only overwritten keys, on disk |

Only the last was built (`store/snapshot.go`). The snapshot is taken under the document's lock, once the buffer passes 1 MiB, and
the leaves' attachments are pinned. A narrow document is one record, which is already in memory: it stays there, and counts against
the HTTP memory budget.

A stalled client is cut off after 60 s. A slow one loses the snapshot after 30 minutes, and continues from the current document,
so only a response that is both that slow and overtaken by an edit is aborted. Closing the database closes its snapshots, so no
client delays a shutdown or a reopening.
