# Bug 1357: a full depot that restarts while cut off accepts a revoked token

**Found by** a tester model with `full_depot_forgets_its_block.py`, on a tmpfs.

**How it shows.** Another program uses the last byte of a depot's disk. A tablet is revoked, or the depot itself, and the depot answers 503, as promised.
It then restarts while its hub is down, and gives the tablet 200. With free space it gave the revoked tablet 401.

**Cause.** `StoreBlock` writes the refusal to the store that has just refused the revocation.

**Fix.** A server with a source of revocations keeps an empty file, `auth-block.off`. If the store refuses the block, the server renames it to `auth-block.on`, which needs no free space. A start then finds the block, and its end renames the file back. On the tmpfs, the depot answered 503 after the restart.

**Rejected.** Refusing after every start on a full disk would stop the reads of a cut-off depot that has missed nothing.

**Cost.** One fsync of the directory at the first start. A file system that is read-only, or refuses a rename when it is full, still loses the block at a restart.

**Test.** `TestDepotThatCouldNotStoreARevocationRefusesCredentialsAfterARestart`.

A logout on the full depot got 507. Its cookie then got 401, and 200 after a restart. The logout was never acknowledged, so the manual only states that.

A tester model set the marker by hand. The depot answered 503 after a restart, on a copy of its directory and after a restore. A delivery cleared the marker, also across a kill.
