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

A session must not continue across a rollback, or its counter would vouch for lost writes. Any failed
request ends it. A database that is replaced between two requests breaks no connection, so the client
also reads the remote checkpoint before each write of it, and every 30 s when idle. One case remains:
a rollback that fails no request, to a state later than the last checkpoint. That is at most about a
second of writes, and needs a server that is restored between two requests.

Reading the checkpoint first was not enough. A database that was recreated between that read and the write received a
checkpoint for documents that it lacked, and never got them; `_local` writes check no revision. A second `_local`
document now identifies the remote database. It is written only if absent, and is compared at the start of a session and
after each checkpoint, at one more request per checkpoint. A restore that keeps the marker and completes between that
read and write is still missed.

A source that refuses checkpoints gets none on either side. A local one alone could not reveal that
the source had been restored, and reading the feed again costs only time.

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
