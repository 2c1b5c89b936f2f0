# Bug 1261: an unlisted depot without the write grant `*` loses a move

**Found by** seed 5384 of the search in [bug 1090](bug-1090-depot-confirms-a-lost-edit.md). It needs neither a lost disk nor a document of 0.4.0.

**How it shows.** A tablet moves an order through a depot that is not its forwarder, and that holds only a former channel of the order. The hub merges the revision as a conflict, and keeps the channels.

**Cause.** The hub finds a push's move by replaying it under the author's grants. If the depot lacks `*`, it limited those grants first, and so skipped the move like a former holder's.

**Fix.** In that case a dry run under the author's own grants comes first. The record waits in the quarantine unless the limited grants have the same effect, as it does behind a depot with `*`.

**Cost.** One more replay of each record from such a depot.

**Test.** `TestMoveThroughAnUnlistedFormerHolderIsNotLost/the_depot_writes_its_own_channel`.
