# Bug 100: a restored hub stopped retaining photos

**Found by** the tester model of the operator's tools, with a backup that preceded the first on-demand sync.

**Cause.** The record of on-demand nodes is a setting, which a restore reverts.

**Fix.** A server retains removed attachments for 30 days after a restore or an old disk, whatever the setting says.

**Test.** `TestRestoredHubRetainsAttachmentsForOnDemandNodesThatItHasForgotten`.

**Cost.** For those 30 days, also in a fleet without on-demand nodes, unless the server needs the space.
