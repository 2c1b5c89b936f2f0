# Backup, queries and repair as packages below `store`

## Problem

`store` held backup, query and repair code beside the commit path, and each used the fields of `Database`, `reader` and `engine` directly.
A cross-reference counted about 60 unexported names for backup, 70 for queries and 90 for repair.

## Options

| Option | Result |
|---|---|
| Packages above `store`, with an exported `reader` | Not built. `Open` must repair before Pebble opens, and every commit updates indexes and starts builds, so `store` would need callbacks anyway. Restore and repair fill an engine that no `Store` has opened. The tests of `store` could not import such a package, and 12 test files about other subjects take backups |
| Packages below `store`, each with its own interfaces | Chosen. `store` exports nothing new, and no caller changed |

The three share `layout.Reader`, with seven methods. The formats that both sides need moved to `layout`: parts of wide documents, pages of fingerprints,
attachment keys, local values and `BuildHeader`. `kv.Loader` fills a new engine for restore and repair.

## What stayed in `store`

- Locks, directories and the alarm around a backup, a restore and a rebuild; the record of confirmed backups, which commits update.
- Index definitions, which are access rules on design documents.
- `Check` and the scrub, which read every kind of key.
- The tests. They drive a whole store through its unexported fixture, and most damage or inspect its keys.

## Cost

The adapters are `backup.go`, `restore.go`, `query.go`, `rebuild.go` and `layout_reader.go`. Interface calls make a candidate's header escape to the heap.
On 50,000 documents, three alternating runs on a busy machine show no difference in time: an indexed query of 50 rows took 0.44 to 0.73 ms before and 0.52 to 0.71 after,
and a sweep 120 to 158 ms before and 118 to 145 after. The indexed query makes 1,173 allocations instead of 1,063.
