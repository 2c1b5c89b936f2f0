# Bug 182: a pull with many `doc_ids` never progressed on short connections

**Found by** a developer model, from a lead.

**Symptom.** An ad hoc pull of 6,000 ids failed on connections that break after 42 KB.

**Cause.** Each session sent the 48 KB `Filter` whole.

**Fix.** A resumed session stages it with the channel lists.

**Test.** `TestLongFilterArrivesOnShortConnections`.

**Cost.** A round trip for each 8 KiB, once. A filter above 1 MiB is still sent whole.
