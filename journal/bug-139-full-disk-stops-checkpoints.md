# Bug 139: on a full disk, copies by CouchDB's protocol stopped at the first checkpoint

**Found by** the tester model of clients and connectors.

**Symptom.** Pushes to CouchDB and PouchDB's pulls got 507, with 60 MB free.

**Cause.** Their checkpoints are local documents, which needed the whole reserve.

**Fix.** A local document of up to 64 KiB may use the reserve down to 4 MiB, which stay for revocations and deletions.

**Test.** `TestCheckpointMayUseTheReserve`.

**Cost.** A client can fill that part of the reserve with small local documents.
