# Bug 806: an import showed a reassigned order to its former crew

**Found by** a tester model, with `operator/history_import_shows_order_to_former_crew.py` and `operator/sync_during_import_returns_order_to_former_crew.py`.

**How it showed.** `import` sent two leaves with photos in separate requests. Between them, or after a kill, the order belonged to the crew that its winner named.
The routing by assignments ended that for its own exports, each of whose lines has the assignment. With an export of 0.5.0, the former crew still read 20 of 20 orders.

**Cause.** A batch ended at 2 MiB or 1,000 lines, also inside a document. The channels of an old export were derived from the leaves that had arrived.

**Fix.** The leaves of a document extend its batch up to 64 MiB or 10,000 lines, and the server commits them in one transaction. While an old export's ancestry lists an absent leaf, its register alone decides the channels, so a larger document is routed rightly too.

**Cost.** `import` holds up to 64 MiB of one document twice.

**Test.** `TestImportSendsTheLeavesOfADocumentInOneRequest`, `TestExportedLeavesOfADocumentShareOneCommit`, `TestEachPartOfAnOldExportHasTheChannelsOfTheWhole`.
