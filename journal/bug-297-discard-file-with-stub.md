# Bug 297: `import` refused the discard file of an on-demand tablet

**Found by** the tester model of the operator's tools. The tablet had never downloaded the order's photo, and could not after a reassignment. `discard` wrote a stub and removed the edit.
`import` then exited with 2, and with either flag it failed with `missing_stub` once the hub had replaced the photo.

**Cause.** A stub has only an MD5. A revision id covers the SHA-256, which also names the files that a server retains.

**Fix.** The stubs of a discard file have `content_sha256`. `import` verifies the id with it, and for a credential with full access the server copies the content that it retains for that document.
For any other credential a digest would be a proof of access.

**Rejected.** A `discard` that fails without the photo would leave the tablet with a refusal for good.

**Test.** `TestImportOfADiscardFindsTheRetainedContentOfAStub`.

**Cost.** One member, which CouchDB and earlier releases ignore. After the 30 days of retention the photo is gone, as in bug 10, and the stub must be removed from the file.

**Left.** The tester model of this fix found that `import` still fails with `missing_stub` if the order has the content under another name: referenced content has no retention, and a stub otherwise matches by name.
`TestImportOfADiscardFindsTheRenamedContentOfAStub` is expected to fail.
