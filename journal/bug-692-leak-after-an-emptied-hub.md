# Bug 692: a leak after the only hub restarts empty

**Found by** [seed 750005497](fresh-seeds-after-routing.md#the-releases-code), which replays only on its commit and was not run again.

**Search.** The simulation ran with one hub, documents of 0.4.0 and frequent empty disks in every seed. Two seeds had the described history. A hub had issued an old tablet's move and lost it, and had another creation or an earlier move.
It then merged the bodies that follow the lost move under its own channels. The tablet kept the move, so the two also differed permanently.

**Cause.** That of [bug 738](bug-738-depot-misses-a-migrated-move.md): `ReconcilePush` omitted a final migrated move, which `ReconcilePull` keeps.

**Fix.** Both keep it. The hub issues it if the sender may make it. Otherwise the push waits in the quarantine, as after any lost move. Both seeds then pass.

**Test.** `TestServerDoesNotOmitAFinalMigratedMove`.

**Other finds of that search.** About 1 in 1,000 of its seeds fails for another reason, with and without this fix. None was diagnosed further.

| Symptom | History |
|---|---|
| A tablet keeps a hidden state that the hub lacks | The hub has lost that state, and another tablet has created the id |
| A depot or tablet uploads a losing creation again without end | The same, with a depot as its upstream |
| A tablet keeps a stale order, or a released record returns | The hub has regained the order from a tablet that may not write one of its former channels |
| An old tablet's move becomes a listed conflict | It went through a depot that is not its forwarder, and that has neither `*` nor the order's channel |
