# Bug 791: refused documents slow every later edit of their sender

**Found by** a tester model, with `refusals_slow_every_later_edit.py`.

**How it shows.** With 20,000 refusals, an edit of another order takes the hub 23 ms instead of 1.5. With 3,000, the hub writes 540 KB for it.

**Cause.** Each acknowledgement sorts all deferred ids in `listDeferred`, and each checkpoint stores them again.

**Open; no code was tried.**

**Test.** `TestRefusalsAddNoWritesToALaterEdit` is expected to fail. It counts the bytes written, and does not cover the sorting.
