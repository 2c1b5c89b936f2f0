# Bugs 651 to 653: history and merges on real processes

The simulation accepts an unknown author after most faults, and has no passwords. These were found with `coppice serve` and the manual's commands.

| Bug | What happened | Cause | Fix |
|---|---|---|---|
| 651 | After `group move`, a tablet's offline edits had no author or time | Its records were judged by its present grants | Former grants count, also those that the upload has just ended |
| 652 | Edits that a tablet uploaded through a foreign depot had no author. With `revs_limit` 3, 62 of 80 orders of one random run kept an `unknown_base` conflict | The depot had an eviction marker without channels, which failed the check of the write grant. It acknowledged the records, so the tablet deleted them | A marker counts as an absent document |
| 653 | A depot whose link had the password of a read-only user merged a conflict. The hub refused the merge, and the document stayed different and refused | A link without a token counted as having every grant. The policy had come through another database's link | With authentication, such a depot merges nothing |

**Wrong guesses.** For 651, the former grants of the documents passed a store test and changed nothing on real processes: records follow the documents, whose upload ends those grants.
For 652, the first suspect was the depot's restart, but any second upload failed.

**Not chosen.** For 653, a depot could ask a hub for its user's grants. That is a new request for a setup that the manual does not recommend, and the hubs merge anyway.

## What held

- Offline edits against a move, a move and its reversal, deletions on either side, a second creation, a photo, and resolutions in PouchDB: no edit was lost, and no merge moved an order.
- A crew saw no changed value from before or after its time in `_history` or `_diff`. A user that served as a depot could not name `admin` as an author.
- Tablets that were moved once, twice, or with their crew uploaded their edits, deletions, creations and photos, also with the former depot stopped.
- Random runs of 45 steps had two tablets roam between a hub, its depot and a foreign depot, with kills and edits of up to 34 KB. Five seeds ended with equal nodes and every edit.
