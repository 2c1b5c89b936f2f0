# The winner among hashes of different formats

## The problem

d3e9d77 compared hashes as text. CouchDB's `couch_doc:parse_revid` first decodes a hash of 32 characters to 16
bytes, and compares those with the text of any other hash. CouchDB 3.3.1 returned:

| Leaves | CouchDB | Text order |
|---|---|---|
| `1-ff…f`, `1-g` | `1-ff…f` | `1-g` |
| `1-70…0`, `1-a` | `1-70…0` | `1-a` |
| `1-60…0`, `1-a` | `1-a` | `1-a` |
| `1-31…0`, `1-2` | `1-2` | `1-31…0` |
| `1-FF…F`, `1-a0…0` | The first, in lowercase | `1-a0…0` |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse other hashes | PouchDB's suite and its users write ids such as `1-a` |
| Refuse a write that makes the orders disagree | It depends on a random hash, may hit the ordinary revision, and misses leaves that meet in a merge |
| Change the order | A mixed fleet has equal digests and different winners, silently |
| **Change the order, and extend the winner for an older peer** | |

A header flag marks the documents on which the orders disagree. When a node scans such an entry for a peer without
`CapabilityCouchDBWinner`, it writes a child of the winner with the same content. That child wins by generation on
every version, and its id is the same on every node. An upgraded fleet writes none.

The indexes of format 1 name the old winner. The migration only lists those documents. They get their new sequence
after the epoch has started, because a sequence in the old epoch would hide a rollback from the peers.

Each commit asks whether the winner is ambiguous. The first version scanned every leaf once one hash was opaque: 2.5 to 3.0 ms
at 20,000 leaves (`BenchmarkHasAmbiguousWinner`). `bench wide` missed it. If every hash is compared as text,
the orders agree (3 ns); otherwise only the top of the heap, which ties with the winner up to its hash, is searched.
