# Bug 801: a depot that took over a crew made its tablets drop their orders

**Found by** a tester model, with `fleet/added_crew_loses_orders_at_paused_depot.py`.

**How it showed.** A depot had dropped a crew's orders, and got the crew's channel while its attachments were paused. The crew's tablets then deleted those orders, and reported `caught_up`.

**Cause.** The backfill ended although the orders were deferred. The depot announced the channel as complete, and passed on eviction markers that only said that the orders were outside its earlier subscription.

**Fix.** A backfill does not end while a deferred document is dropped or hidden on the node. Until then no client believes a removal.

**Options not taken.** Waiting for every deferred document would keep a new depot with one unavailable attachment from ever serving a complete channel, and a document without a record causes no removal.
A flag on each stale marker would also withhold removals from the clients of the other channels, for which the marker is right.

**Cost.** While such a document is deferred, the added crew's tablets are not `caught_up` through that depot, and prefer another upstream.

**Test.** `TestDepotVouchesForNoChannelWhileItDefersADroppedDocument`.
