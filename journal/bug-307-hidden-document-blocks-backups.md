# Bug 307: a damaged photo of a hidden order failed every backup

**Found by** the tester model of the operator's tools, on a depot behind a single hub. `acknowledge-damage` did not help.

**Cause.** A failed backup recorded only the losses that the node requests from others, and it may not request the content of a hidden document.

**Fix.** It records every loss that its scrub has found. After the acknowledgement, backups have a missing marker instead.

**Test.** `TestAcknowledgedLossInAHiddenDocumentFailsNoBackup`.

**Cost.** One more `stat` for each attachment in a backup.
