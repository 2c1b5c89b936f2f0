# Bug 163: a migrated tombstone refused an edit that keeps an ungranted channel

**Found by** the second tester model of clients and connectors.

**Symptom.** An order of a crew and the office arrived from CouchDB as a tombstone. The crew's offline edit was `forbidden`, and stayed pending until it expired.

**Cause.** The tombstone adopts only channels that the sender reads and writes, so the edit counted as adding the office's. The server has no evidence that the order ever had it.

**Fix.** A revision that extends an unseen one is stored with such a channel as *unconfirmed* (`internal/store/adoption.go`). An unconfirmed channel permits no write, and a server
restates the channels without it. It is confirmed by a holder with its grant, by a write with its grant that would make it current, or by a hub that has seen it before.

**Tests.** `TestHolderOfAMigratedTombstoneUploadsAnEditWithAnUngrantedChannel`, `TestDeviceConfirmsNoChannelWithoutItsGrant`.

**Cost.** The office reads the order only after such a write, for example the dispatcher's resolution. A server of an earlier release takes the channel for a confirmed one.

**Attempts that failed.** Adopting every named channel lets a device publish in any channel. A depot that confirmed what it had seen before never converged with a hub
that had marked the channel, because it lacked the grant (seed 120000190). Nor did one that kept its own channels when the hub's were all unconfirmed
(seed 121008608, `TestDepotFollowsAHubThatKeepsASubstituteChannel`).
