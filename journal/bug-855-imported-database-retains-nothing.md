# Bug 855: a database that was moved by an export forgot its on-demand nodes

**Found by** a tester model that examined the operator's tools (`moved_database_retains_no_photo.py`).

**Symptom.** After `export --history` and `import`, the hub deleted a removed photo at once, and an offline edit arrived without it.

**Cause.** Only a `_retained` line told the new database that on-demand nodes exist.

**Fix.** The import of an exported leaf with an attachment starts the same 90 days of retention as a restore. A new line in the export would not cover existing exports, and earlier releases would refuse it.

**Cost.** For those 90 days, removed attachments use disk space even without on-demand nodes. Imports from CouchDB are not affected.

**Test.** `TestImportedDatabaseRetainsAttachmentsForOnDemandNodesOfItsSource`.
