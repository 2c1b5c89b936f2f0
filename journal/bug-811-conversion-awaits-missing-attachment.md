# Bug 811: one missing attachment kept a conversion to shards from ending

**Found by** a tester model, with `conversion_stalls_on_missing_attachment.py`.

**How it showed.** The new hubs answered 503 without end, although they held every document.

**Cause.** A former hub waited until no report excluded a document. A hub excludes one for as long as its attachment is missing.

**Fix.** If the former hub lacks content of that document too, it compares its leaves with those of both replicas of the shard, and stops waiting once they have all.
A report alone cannot tell that exclusion from one of a document that the other region still lacks.

**Test.** `TestConversionCarriesAdminPasswordsAndPassesAMissingAttachment`.
