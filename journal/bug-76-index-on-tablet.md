# Bug 76: an index's design document on a tablet failed every sync

**Found by** an earlier tester model, who ran `coppice index create` on a tablet, and the tester model of the leads, who restored a hub without an index that tablets held.

**Cause.** A server refuses index definitions from a device, which offers them for ever.

**Fix.** On a tablet with an upstream, `_index` defines a local index under the requested names, and a write of such a design document is refused at once. A server ignores a definition that a device syncs, instead of refusing it.

**Tests.** `TestIndexOfATabletStaysThere`, `TestIndexThatADeviceReturnsIsIgnored`.

**Cost.** A tablet that may write every channel can no longer define the fleet's indexes. An ignored design document counts as uploaded.

Bug 167 covers an index that a tablet wrote before its upgrade or its first link, and bug 193 a depot's change of the fleet's indexes.
