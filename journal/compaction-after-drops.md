# Compaction after drops

**Problem.** A tablet unsubscribed from 200,000 documents and kept 610. Its tables stayed at 162 MB for the minute measured, and a `_find` without an index took 0.26 to 0.39 s.
Pebble compacts only after further writes, and the markers that replace the documents are too small to cause that.

**Change.** The reclaimer, which ran only when the disk was full, also runs once the drops since its last compaction exceed 4,096 and the number of held documents. That bounds its cost per drop.
Within 15 s the tables had 59 MB, and the `_find` took 0.07 to 0.09 s (one run each, on a loaded machine). `coppice compact` gave 48 MB and 0.05 s. The count is not stored, so a restart within those seconds skips the compaction.

**Left.** Each eviction marker keeps a pointer, a record and feed entries, about 200 bytes, and `_all_docs`, `_changes` and `_find` step over them: about 0.1 s for 200,000.
Deleting markers was not tried. They tell a local `_changes` consumer of the removal, and make an edit of a dropped id start a new branch.
