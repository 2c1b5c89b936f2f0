# Does the simulation still excuse a bug that has been fixed?

A developer model read the checker's exemptions at dc4ce88c. None names a bug, and the journal ties none to a fixed one. So it disabled the ten that
looked most like a product's defect, all at once, and ran the listed seeds and the seeds 1 to 1,500. Eight failed. Each is assigned below by its message.

| Exemption | Seeds that fail without it | The product's behaviour |
|---|---|---|
| `isUnrouted`, `isPathMove`, `creatingImports` | 380009773, 524003496 and 730009271; not told apart | A [stock push](../docs/dropping.md#stock-clients) carries no request |
| `isAdopted` | 380017148, 520002389 | A move by a client with full access names no author |
| `mayLackID` | 523004230 | A [guard](../docs/merge.md#guards) has reissued the leaf |
| `hasAdHocTabletSender` | 743002036 | A tablet lacks the fingerprint that would show the descendant |
| A lost disk in `mayHaveUnknownParent` | 940 | The disk had the only fingerprint, as in [bug 1692](bug-1692-replayed-stock-revision-conflicts.md) |
| `hasAmbiguousLegacyMove` | None | A row of [limits](../docs/limits.md) |
| `isUnmoved` | None | A [correction](../docs/dropping.md#corrections) can lose, and bug 1060 is open |
| `mayHaveNewGrant` | None | A grant for an unsubscribed channel clears `caught_up` |

No exemption was removed. The last three describe behaviour that the product still has, and such cases can be as rare as one seed in 20,000.
