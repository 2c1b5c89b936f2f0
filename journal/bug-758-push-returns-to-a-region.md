# Bug 758: a PouchDB push that returns to a region skips what it sent to the other

All hubs of a sharded fleet have one `uuid`, so a push has one checkpoint id in both regions. A region ends a running push only if it has no checkpoint of it (`checkPushStart`).

**Open.** A region could also refuse the first checkpoint of a new session id that follows only one read. That was not built: a session that ends without writing leaves its reads counted,
so the rule misses some returns, and it would extend bug 168 to every push with `since`.

Such a session is common: one that has nothing to send reads twice and does not write. Its later write and that of a session from the other region are the same requests.

Three more options were rejected on paper, after reading PouchDB 9.0.0's checkpointer.

- **Ask the other region** whether its checkpoint is ahead. It has none in the only case that matters, after its loss.
- **A `uuid` for each region.** PouchDB names the checkpoints of pulls after it too, so every failover would repeat whole feeds.
- **Bind the checkpoint to both regions' incarnations.** This is the most promising. It needs a background poll and a stored copy of the other region's id, so that an outage changes nothing.
  It acts only once the lost region is replaced, and every move of a shard would make the pushes of both regions compare all documents.

**Unsharded hubs** had a narrower form: a refused read stayed counted, so the next push that failed over was accepted. [Bug 909](bug-909-two-pouchdb-pushes.md) fixed that.
