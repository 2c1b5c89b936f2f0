# Bug 1262: a regained document of 0.4.0 lacks a former channel

**Found by** seeds 2826, 4858 and 4685 of the search in [bug 1090](bug-1090-depot-confirms-a-lost-edit.md).

**How it shows.** A hub gets a document of 0.4.0 from a tablet that may not write one of its former channels, so its history omits that channel. A holder in that channel then pushes its older state.

| That holder | Result |
|---|---|
| Writes its own channels | Its push is quarantined, and returns after each release |
| Writes `*` | Its push is acknowledged, and it keeps the stale order without a removal |

**Cause.** `reconcileClient` omits each claimed channel that the server's tree has, because only a leaf may have named it. That also applied to a release, and to the sender's only channel.

**Fix.** A release adds the record's whole history, as it does for other documents. A sender that holds no channel of the history claims those of its current channels that it holds.
So both pushes wait in the quarantine, and a release brings the removal.

**Cost.** The second holder lists a refusal until the release.

**Test.** `TestFormerHolderOfAMigratedDocumentGetsItsChannelByARelease`.
