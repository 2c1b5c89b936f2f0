# Bug 22: a defective device erased another's edit

**Found.** Stated as a limit in [defective-devices.md](defective-devices.md). Tests of the store reproduce both ways; no real device was made defective.

**Cause.** A wrong counter with a valid 16-bit checksum covers another writer's unsent edits. And a child of a revision supersedes every content under its id.

**Fix.** In part. A writer issues about one dot for each revision, and a tree has no more revisions than the sum of its leaves' generations. A merge raises a counter
beyond twice that sum plus 64 to the next one with a wrong checksum. The existing guards then apply on every node since 0.2.0, also to removals, which carry no leaves,
and also after the document has grown. So a random value or a flipped high bit no longer erases an edit.

**Rejected on paper.**

| Option | Why not |
|---|---|
| A second checksum inside the ordinal | 0.3.0 adds ordinals up to tell an edited document from an imported one, and deltas send them |
| One dot for each generation between a covered leaf and its descendant | A stock peer's path has one dot, so its pruned edits would become false conflicts |
| Keep a leaf that a path supersedes and no version vector covers | That is also the state after an identical edit on two nodes ([bug 27](bug-27-tablets-get-no-paths.md)) |

**Tests.** `TestImplausibleCounterWithValidChecksumErasesNoEdit`. The simulation's defective device also sends such counters.

**Cost.** One comparison for each received entry; not timed.

**Two bodies that never converged.** In simulation seed 124014309, one version of a revision had only the device's dot, because a depot that merely forwards adds none. An inflated counter then removed the other version's own dot,
and the digests were equal. A merge now compares the contents before it removes such a dot: `TestContentsAreComparedBeforeAnInflatedCounterRemovesTheOnlyDistinctDot`. The seed passes with that change alone.

**Left.** Each of the first two has a test that is expected to fail.

- A wrong counter within the bound that also passes its checksum. An honest device that carries a depot's pruned edits sends the same bytes. A leaf with an inflated generation widens the bound.
- A write extends one of two contents before they meet. The replaced content no longer exists to be compared.
- Seed 7300731 passes, but its schedule has changed since it failed, so that proves nothing about its unreadable attachment. It needed fingerprints turned off.

**In 0.5.0,** [ids outrank counters](ids-outrank-counters.md), which closes the case of the wrong counter.
