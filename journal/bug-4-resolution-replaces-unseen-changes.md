# Bug 4: a resolution replaced edits and deletions that its author had not seen

**Found by** the tester model of the console, in Chromium.

**Symptom.** An edit that arrived while the operator clicked through the leaves was deleted by Resolve. A deletion that arrived during a merge was overridden, in the console, over HTTP, in Go and by the CLI.

**Cause.** The console loaded the tree at every click and sent the newest leaves as if they had been seen. `Handle.Resolve` compared only the live leaves, and always closed a delete conflict.

**Fix.** The console pins the leaves with which a document was opened, or a text was started, and writes nothing until the operator accepts the listed differences.
In a delete conflict the store requires every tombstone among those that the author has seen: `leaves` over HTTP, `--discard` in the CLI, and the result of `GetLeaves` in Go and the mobile binding.

**Tests.** `TestResolveRefusesADeletionThatWasNotRead`, `TestResolveRefusesAnUnlistedDeletion`, `TestResolveCommandRefusesAnUnlistedDeletion`, `TestConsoleResolution`.

**Cost.** An HTTP client that lists only live leaves now gets 409 for a document with several of them and a delete conflict, until it lists the tombstones too.
Its request is the same whether or not it has seen the deletion, so no server can accept the one and refuse the other.
A tester model confirmed that the history checker, which sends such requests, has to list the tombstones.

**Considered.** Merging the live leaves and leaving the delete conflict open would spare such clients the 409, but writes a merge that the author might not have made.

**Left.** A request with a single leaf and no tombstone, and `--discard-all`, override every deletion: both say so by themselves.
