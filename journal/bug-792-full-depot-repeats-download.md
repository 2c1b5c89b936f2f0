# Bug 792: a full depot downloads the same documents without end

**Found by** a tester model, with `full_depot_repeats_its_download_without_end.py`.

**How it shows.** With 140,000 waiting orders, the hub sends about 600,000 documents in 20 s. The depot recovers once space is freed.

**Cause.** `receiver.advance` ends the session at `maxDeferred` without a stored checkpoint, and the next session does not wait for space.

**Open; no code was tried.**

**Test.** None. The fault needs more than 131,072 documents, and that limit is a constant.
