# Coppice as the replicator against CouchDB

**Problem.** A migration, or a period of running both systems, needs Coppice to speak CouchDB's
protocol as a client. The protocol's usual checkpoints and error handling can each skip a revision
for good, which the promises do not allow.

## Checkpoints

CouchDB's scheme keeps a history of sessions on both sides and resumes from the newest shared one.
A continuous replication is one session for weeks, so both a backup and the live database name the
same session, with different sequences. Sequences are opaque and cannot be compared.

| Option | Verdict |
|---|---|
| Shared session, the source's sequence | Skips everything between the backup and the failure when the target is restored. |
| Shared session, the target's sequence | The same, when the source is restored. |
| A new random id per checkpoint, history of 50 | Safe, but at one checkpoint a second any backup older than a minute restarts from zero. |
| **A counter within the session; the lower one wins** | Safe, and resumes from the backup. Chosen. |

## Rollbacks that fail no request

A session must not continue across a rollback, or its counter would vouch for lost writes. Any failed request ends it,
but a database that is replaced between two requests breaks no connection, and CouchDB checks no `_rev` on `_local` writes.

| Option | What it misses |
|---|---|
| Read the checkpoint before writing it | Any rollback between that read and the write |
| Add a `_local` document that identifies the database (2829018) | A backup that contains that document |
| Write two documents alternately, and verify the other one after each write (a *barrier*) | A backup taken after the last barrier |
| Barriers; a pull confirms the revisions that it saw with `_revs_diff` (not built) | A lost revision that returns under a later sequence, and lost changes that a filter hid |
| **Barriers, and every response is confirmed after the next one** | Chosen |

A position counts only if both remote documents and the local one have reached it. A write that follows a rollback reaches
one document, and the session ends before it writes the other.

No `_local` document can reveal a rollback whose backup and restore fall between the same two barriers, so the data must:

- A push writes a barrier after each page and repeats `_revs_diff` for everything that the target accepted or claimed to hold.
- A pull cannot check a sequence, which is opaque and which a restored source issues again. It keeps two cursors, and
  never advances both between the same two barriers. Such a rollback leaves one cursor too far ahead, and the other finds
  the reissued sequences. The first is exact again once the source has passed it; only a second undetected rollback before
  then, which hits the other cursor, could skip a change.

A page of 500 changes costs three more requests, a checkpoint one more, and a replication with nothing to copy none. A pull
makes its four requests in series, so a round trip of 80 ms bounds it at about 1,500 documents a second. On loopback the
cost is CouchDB's CPU. `BenchmarkReplicator/coppice_with_couchdb`, 30,000 documents, 8 cores of a shared machine, alternately:

| Documents a second | Before | With barriers (735a11a) |
|---|---|---|
| Pull | 13,700, 18,700, 13,600 | 11,800, 10,900, 9,600 |
| Push | 10,400, 9,700, 11,000 | 7,600, 7,100, 6,200 |

`TestRestoreOfEveryBackupBeforeEveryRequest` restores every earlier state before every request; the previous
code lost documents in 18 cases. Coppice's own feed detects a rollback and at first hid the pull's, so the test strips the epoch
from `since`. There was one more loss: a refused revision that a later session had retried was not sent again after a
restore to the earlier session's checkpoint. A position that had failures now counts only while the local document still lists them.

A source that refuses checkpoints gets none on either side. A local one alone could not reveal that
the source had been restored, and reading the feed again costs only time. It gets no barriers either, so a continuous
pull notices its rollback only through a failed request, such as the long poll that a restart ends.

## Refused revisions

CouchDB counts a refusal in `doc_write_failures`, moves its checkpoint past it and never tries again.
Holding the checkpoint at the first refusal is safe, but one permanently invalid document then makes
every run read the whole feed. The client keeps up to 1,000 refusals in the local checkpoint and
retries them first in each session. Only beyond that does the checkpoint stop.

A 400 or 413 for a whole `_bulk_docs` request is bisected down to the revision that causes it.
The first version assumed that `_revs_diff` could not fail in that way. Against a real CouchDB it does:
one hash of 32 characters that is not hexadecimal gave 400 for the whole page and stopped the push for
good. That request is now bisected too.

## Attachments

They are fetched one by one with an explicit `rev`, because `open_revs` in 3.3.1 ignores `atts_since`.
One whose MD5 matches an attachment of a local leaf is not fetched. CouchDB's digest of a text
attachment covers its gzipped form, so the client asks for gzip and hashes the bytes before and after
decompression. Such an attachment has another digest in Coppice, and is fetched again with each
revision of its document. Photos are not affected.

## A 202 is not durable

A CouchDB cluster answers 202 when a write reached fewer copies than its quorum. The client took every 2xx for success and
checkpointed past it, so the loss of one CouchDB node could lose the revision for good.

| Option | Outcome |
|---|---|
| Fail the session, and retry | Not enough. The next `_revs_diff` finds the revision on its one copy, so nothing is sent and the push succeeds |
| List the revisions as failures, which later sessions retry | The list holds 1,000. The rest would meet `_revs_diff` again |
| Store the local sequence at the time of the 202, and send every change up to it whatever `_revs_diff` says | Chosen. One local document, no limit, and it survives a restart. It resends what lies between the checkpoint and that sequence, attachments included |

A repeated write must not count as progress, or a one-shot push to a cluster with one degraded shard would never give up.
The test turns the 201 of a real server into a 202; no CouchDB cluster was run. A write whose response is lost is still
confirmed by `_revs_diff` alone.
