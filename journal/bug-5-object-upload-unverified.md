# Bug 5: any 200 from the bucket's address counted as stored

**Found by** the tester model of the users' reports.

**Symptom.** While a proxy answered every request with a maintenance page, writes got 201 and `objects migrate` deleted the local files.

**Cause.** The upload trusted the status, and the probe accepted an object that is never written.

**Fix.** Every object, hold and uploader token is read back and compared before it counts. The probe needs `NoSuchKey`.
Comparing the ETag was rejected: with some kinds of encryption it is not the MD5, and it proves no storage.

**Test.** `TestUploadThatTheServerDiscardsIsNotStored`.

**Cost.** Each upload is also downloaded once, before the write is acknowledged.
