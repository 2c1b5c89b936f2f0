# The console merges an arrived edit into a typed resolution

**Problem.** A draft stored only the typed text and the digests of its attachments. When its leaf was extended, "Accept changes" moved
the text to the new leaf as it was, so Resolve wrote the old value of every member that the new edit had set.

| Option | Result |
|---|---|
| Discard the text, as for an unedited draft | Loses the operator's work instead. Not built |
| Merge the lines of the indented text | Depends on member order and on the operator's formatting. Not built |
| Keep the base body, and merge three ways by member | Chosen. It also replaces the special rule for attachments |

Values stay text, so large numbers are not rounded. An array is one value. The old rule treated the winner as the successor of a
deleted leaf, and so dropped a photo that the winner merely lacked. Now a leaf that the operator has already reviewed changes nothing, and
a new leaf of unknown ancestry changes nothing without a question. A draft takes twice the session storage.
