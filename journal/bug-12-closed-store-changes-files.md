# Bug 12: a `Save` that `Close` overtook overwrote a stored photo

**Found by** the tester model of the embedded API, and shown as a loss by the tester model of the leads.

**Symptom.** After `Close` and `Open`, the old `Save` removed the new store's temporary file, or renamed it over a stored photo.

**Cause.** `Close` does not wait for a `Put`, whose content may never come, and both stores use the same file names.

**Fix.** A blob store changes its directory only through a fence, which `Close` shuts before it releases the directory's lock. It waits for system calls in progress, not for content.
Random temporary names would have left the partial files, quarantines and repairs, whose names are fixed.

**Tests.** `TestClosedStoreDoesNotRemoveAnIncomingFile`, `TestClosedStoreDoesNotReplaceAStoredBlob`.

**Cost.** One uncontended semaphore for each write of a chunk.
