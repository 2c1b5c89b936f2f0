# Bug 791: refused documents slow every later edit of their sender

**Found by** a tester model, with `refusals_slow_every_later_edit.py`.

**How it shows.** With 20,000 refusals, an edit of another order takes the hub 23 ms instead of 1.5. With 3,000, the hub writes 540 KB for it.

**Cause.** Each acknowledgement sorts all deferred ids in `listDeferred`, and each checkpoint stores them again.

**Fix.** `deferralSet` keeps the refusals sorted and counted until one of them changes. Past 1 KiB they have a record of their own beside the checkpoint, which is stored only after such a change.
The checkpoint holds its digest. If damage or a concurrent session has replaced the record, the session reads the feed from its start.
With 20,000 refusals, the script's edit takes the hub 5.3 ms against 3.5 without them. It took 35.2 against 4.0, on a busy machine.

**Cost.** A field in the stored checkpoint. Each acknowledgement still lists the first 256 refusals.

**Tests.** `TestRefusalsAddNoWritesToALaterEdit` and `TestDeferredDocumentsArriveAfterARestart`. `BenchmarkScalingOfAcknowledgementsBesideRefusals` covers the sorting.
