# Bug 175: `import` by a user dropped the routing without a message

**Found by** the tester model of the operator's tools, who imported an `export --history` as a user with `*` for read and write. The command exited with 0,
the former crew read a reassigned order, and a cancelled order lost its delete conflict.

**Cause.** The store applies `routing` only for an administrator or a hub, and stored anybody else's line without it.

**Fix.** Such a line is `forbidden`, with the advice to import it as an administrator. It is still accepted
if its routing adds nothing to the leaf and the stored document, as for a bulk edit, or a live order that was never reassigned or pruned.

**Attempts.** Applying the routing for such users was rejected on paper: a device could then forge a hub's move, and other writers' counters.

**Test.** `TestImportByAUserRefusesRoutingThatItWouldDrop`.

**Cost.** Moving a database needs the administrator.
