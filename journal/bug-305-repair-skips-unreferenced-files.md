# Bug 305: a repair skipped the photos of the documents that it had lost

**Found by** the tester model of the operator's tools. A disk damaged a table and the photos. The lost orders returned and used their damaged files, so replacing the other hub's disk lost 8 photos.

**Cause.** `repair` read only the files of surviving documents, and a merge takes an existing file without reading it.

**Fix.** `repair` also reads every file that no document has, and corrects or quarantines it.

**Test.** `TestRepairQuarantinesADamagedFileThatNoDocumentHas`.

**Cost.** A repair lists all files, and reads the documents with attachments once more.
