# Bug 1780: creating a database reads all the others

**Found** by a tester model, with one database per user. A creation took 4.4 ms of processor time at first, and 18.5 ms beside 3,500 others.

**Cause.** Each update of the catalog rewrites the file `catalog`. To build it, the store scanned the link metadata of every database, and sorted and encoded all entries.
In a profile of 2,500 creations, that was 80% of `CreateDatabase`: 51% for the scans, and 29% for the encoding.

**Fix.** The file lists the databases by ascending keyspace. The engine keeps the encoded list after a creation, and the next creation appends to it. Every other update discards the list and reads all databases, as before.
The file's format is the same.

| Seconds of a hub's CPU for 200 creations, in three alternating runs on a busy machine | On an empty hub | Beside 2,500 databases |
|---|---|---|
| Before | 0.59, 1.06, 0.86 | 1.76, 3.05, 1.44 |
| After | 0.46, 0.80, 0.47 | 0.75, 0.84, 0.83 |

**What remains.** A creation still validates and writes the whole file, and copies the map of databases, so its cost still grows: on an in-memory file system, 2,000 creations took 21 to 28 times as long as 200.
A constant cost needs a file that is appended to, which is a new format. A deletion or a change of a link still reads all databases.

**Tests.** `TestDatabaseCreationDoesNotReadTheOtherDatabases` counts allocations; without the fix, 300 other databases raise them from 193 to 2,137. `TestCatalogCopyEqualsTheCatalogAfterEachUpdate` checks the file.

**A tester model** mixed creations, deletions and link changes from four clients on a real server, killed it, and then zeroed every table and ran `coppice repair`. In four runs, the file equalled a full encoding,
and no acknowledged change was lost. The repairs kept all 155-161 databases and 47-65 links. It found no bug.
