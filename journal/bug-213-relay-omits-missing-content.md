# Bug 213: a replication between two other servers never copied a document with missing content

**Found by** the tester model of the Go API. Every call gave 502.

**Cause.** A receiver stores such an edit only after a search of 10 s. The call ended before that, and deleted its temporary database with the search.

**Fix.** Each half of the relay waits for that search once, and repeats its transfer. The temporary database raises no alarm.

**Test.** `TestRelayCopiesADocumentWithMissingContent`.

**Cost.** Such a call takes 20 s more.
