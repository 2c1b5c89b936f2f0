# Bug 276: a crash right after a sync forgot a relayed refusal

**Found by** a developer model, by reading.

**Cause.** The status is stored a second after it changes, so the document counted as uploaded again until the next sync.

**Fix.** A one-shot sync stores the status before it reports such a refusal.

**Test.** `TestRefusalThatASyncReportedOutlastsACrash`.

**Cost.** One fsync in such a sync.
