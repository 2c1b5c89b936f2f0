# Bug 1240: refused documents slow the later edits of their depot

**Found by** a developer model, who ran the script of [bug 791](bug-791-refusals-slow-later-edits.md) with the depot's processor time in place of the hub's.

**How it shows.** With 20,000 refusals and about 15 edits a second, an edit takes the depot 29 to 66 ms instead of 4 to 9, on a busy machine.

**Cause.** After any acknowledgement, and at most once a second, `refusalRelay.publish` reads every refused document three times: 35% of the profile. Each acknowledgement also rebuilds
the whole list in `replicaTracker.listDeferred` and in the ledger: 23%. The stored status repeats the list too.

**Open; no code was tried.** The relay could keep what it has read until the feed names that document. It must first be shown that every drop and discard appears there, or a client would keep a refusal that has ended.

**Test.** `TestRefusalsAddNoWorkToALaterEditOfADepot` is expected to fail.
