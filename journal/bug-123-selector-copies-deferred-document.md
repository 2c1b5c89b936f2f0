# Bug 123: a `selector` pull copied a deferred document that no longer matched

**Found by** the tester model of the fixes of sync, as a regression from the fix of bug 31.

**Cause.** The selector applied only to the feed. A deferred document is requested by its id.

**Fix.** The sender applies the filter to every request too, and answers that the document is absent.

**Test.** `TestDeferredDocumentThatNoLongerMatchesIsNotCopied`.

**Cost.** The selector is evaluated twice for a requested document.
