# Bug 38: a link without channels kept reassigned orders

**Found by** the tester models of access control and of the app's API.

**How it showed.** A depot or tablet whose link named no channels, with a credential for one crew, served an order for ever after it had moved to another crew, and reported `caught_up`.

**Cause.** Only a node with a subscription follows removals. The server narrowed "everything" to the grants, but the node took itself for complete, and told its tablets so.

**Fix.** The subscription follows the channels that each upstream's `Hello` grants (`internal/node/granted_channels.go`). The link still requests what is configured, so a new grant
widens it. A hub's subscription never changes this way.

**Test.** `TestLinkWithoutChannelsFollowsItsGrants`.

**Cost.** One more connection when the grants change, and in such a link's first sync. After the upgrade it reconciles its documents once. Like any subscriber, it now drops
a document that it wrote into a channel which it may not read, once the hubs hold it.
