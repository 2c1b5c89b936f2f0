# Bug 36: a read error counted as "absent"

**Found.** The tester model of leads, with injected `EIO`. A pruned revision revived a deleted order, and a write with inline content got 412
`missing_stub`.

**Cause.** The lookups of a fingerprint page, of an attachment file and of the readiness markers discarded their errors.

**Fix.** An unreadable fingerprint page fails the transaction (see [fingerprints](fingerprints.md)), and an unreadable attachment file the write, with
503. An unreadable marker counts as set: the database is empty, blocked or copied until its next catch-up. The other discarded errors were read
through. They select an optimization, keep data, or are reported by the next read.

**Tests.** `TestUnreadableAttachmentIsNoMissingStub`, `TestUnreadableMarkersCountAsSet`, and the tests of fingerprints.

**Cost.** None.
