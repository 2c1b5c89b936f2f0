# Import as a push

## Problem

Release 0.4.0 inferred from an export's fingerprints whether an imported tombstone was a deletion, and whether a leaf had moved its
document. Each tester model found another history in which the inference was wrong (bugs 60, 273, 313), and each fix added a case.

## Decision

A line carries the routing state itself, with only its own leaf's deletion mark. The importer pushes it through `Admit`, with the
`assign` grant if it is an administrator. Lines still merge one by one, in any order, so the file format and `_bulk_docs` stay.
`HasSeenRivals`, `LacksTombstone`, `ListPrunedAncestors` and `DetectImportedDeletion` are deleted. The tests of 273 and 313 passed with no code of their own,
except that an exported leaf now also counts as present if the server has its fingerprint.

- A discard file has only requests and deletion marks. Its document was refused, so its assignments prove nothing.
- An administrator's import of another creation of an id unites both creations. `Admit` alone would quarantine one, which nobody who imports a file expects.
- A refused line is not a pending record, because the file keeps it.
- An export of 0.4.0 merges its register, and derives the migrated assignments anew after each line. Deriving them from one line was wrong for
  conflicts whose leaves name different channels: `Join` then picks by channel name.

## Options that lost

- **One native transfer per document** needs all lines at once, and ends the editing of lines that the manual allows.
- **Refusing a file that lacks a listed leaf** would close the rest of bug 172. The manual tells users to remove a winner's line, so that would break them.
