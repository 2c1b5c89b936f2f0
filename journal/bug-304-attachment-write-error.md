# Bug 304: a disk error in an attachment's write was not `ErrUnavailable`

**Found by** the tester model of the embedded API and the clients.

**Symptom.** `Save` returned an error of no documented kind.

**Cause.** `PutBlob` could not tell the disk's errors from those of the caller's reader, and returned both unchanged.

**Fix.** It records whether the reader has failed, and classifies every other error.

**Test.** `TestPutBlobDistinguishesDiskErrorsFromThoseOfItsSource`.

**Cost.** None.
