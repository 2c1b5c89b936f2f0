# Bug 1471: a tablet reconnects without end past a depot that lacks a channel

**Found by** seed 22171 of the search in [bug 1090](bug-1090-depot-confirms-a-lost-edit.md).

**How it shows.** A continuous tablet alternates between its depot and the hub more than ten times a second, and never reports that it has caught up.

**Cause.** The tablet leaves a depot that lacks one of its channels as soon as that has delivered. If the session had not settled, that counted as an interruption, so the next session, with the hub, was resumed.
The tablet replaces a resumed session that has become steady, and starts again at the depot. In the seed, the refetch of a document whose move a restored hub had lost kept every session from settling.

**Wrong guess.** The refetch itself looked endless. It does repeat, but with a backoff to one minute.

**Fix.** Leaving a partial server is no interruption. Each other server keeps its own flag.

**Cost.** On a link that always breaks early, the first session with the next server may be an ordinary one, as it is after a depot that has caught up.

**Test.** `TestLeavingAPartialServerDoesNotResumeTheNextSession`. The seed passes in the search's configuration.

A tester model wrote constantly behind a partial depot, on links that closed after 20 to 60 kB, and with the hub unreachable. The tablet caught up each time.
