# The `_changes` sequence of stock clients

## Problem

PouchDB and CouchDB's replicator store the last `seq` that they saw and send it back as `since`. With a bare sequence
number, a server restored from backup reissues numbers that the client has passed, and the client skips those changes for
good. A stock client has no reconciliation, so the server must detect this from the token alone.

## Options

| Token | Failure |
|---|---|
| Sequence | Every restore, and a database that is deleted and created again |
| Sequence and epoch | A reader in the middle of the feed. Document `a` has entry 1 and `b` entry 2; a backup is taken; `a` is edited and moves to 3. A reader with `limit=1` gets `b` and stores 2. After the restore, sequence 2 of that epoch is valid, and `a`, back at 1, is never sent |
| **Sequence, epoch and horizon** | None found. The horizon is the end of the feed when the token was issued, and the token is valid only if the epoch log still reaches it |

`TestRestoredDatabaseRestartsTheFeed` runs that history. An invalid token restarts the feed from 0 instead of returning an
error, because stock clients cannot reset a checkpoint by themselves.

## Details

- The token names the epoch that wrote the horizon, not the current one, so a restart without writes leaves `update_seq`
  unchanged.
- A grant of a new channel exposes documents below the client's checkpoint, which is the same kind of skip. The epoch id is
  XORed with a hash of the read grants, so a change of grants invalidates the token without making it longer.
- The epoch log holds 64 entries. A client that is away for more restarts than that reads the feed again.
- A document that left the reader's channels has no row by default. A stock client would request it, get a miss, and abort
  the pull. `removals=true` is for applications that understand the row.
- `pending` is an upper bound. An exact count would scan the rest of the feed for every page of 100.

## Cost

Rows are about 20 bytes longer than with a bare number. The suffix is formatted once per page. One reader gets 1.3 to 1.5
million rows a second, at 0.7 to 1.2 µs of server CPU per row. The `seq` of one change differs between two requests if the
database changed in between; no test in PouchDB's suite depends on it.
