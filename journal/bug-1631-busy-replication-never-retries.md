# Bug 1631: a continuous `_replicate` that stays behind its source never retries a revision

**Found by** a tester model, from a lead. CouchDB is 200 ms away, and 4,000 documents are edited about every 3 s. One photo is unavailable for the first 15 s.

**How it shows.** After 400 s the pull has copied 62,000 revisions, and still lists the photo's order in `set_aside`. If the edits stop, it arrives after 143 s.

**Cause.** A retry restarts the session, and was scheduled only at the end of the feed, so that each session makes progress.

**Fix.** It is scheduled after the first page of the feed too, whose checkpoint is that progress. The order arrives after 39 s.

**Not changed.** A session that the next one would not resume still waits for the end of the feed: one whose source refuses checkpoints, or that has set aside over 1,000 revisions. A restart would keep it from ever passing that position.

**Cost.** While a revision is set aside, a long continuous copy restarts every 30 s, or after ten times the duration of its retries and its first page. It then compares up to eight pages again, repeats the attachments in transit, and omits what those pages had written from `docs_written`.

**Test.** `TestRetryIsDueBeforeTheEndOfTheFeedOnlyIfTheNextSessionResumes`.

A tester model set one revision aside, and copied two attachments that take 60 s each, to and from CouchDB. The restart at 30 s repeated both once, and the pull ended after 93 s instead of 63 s. The push ended too.
The next session begins with the interrupted page, and schedules no restart before that is complete.
