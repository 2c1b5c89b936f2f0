# Bug 1357: a full depot that restarts while cut off accepts a revoked token

**Found by** a tester model with `full_depot_forgets_its_block.py`, on a tmpfs.

**How it shows.** Another program uses the last byte of a depot's disk. A tablet is revoked, or the depot itself, and the depot answers 503, as promised.
It then restarts while its hub is down, and gives the tablet 200. With free space it gave the revoked tablet 401.

**Cause.** `StoreBlock` writes the refusal to the store that has just refused the revocation.

**Fix.** None was tried. The refusal needs a record that takes no space, such as the name of a file that exists already. Refusing after every start on a full disk would stop the reads of a cut-off depot that has missed nothing.

**Test.** `TestDepotThatCouldNotStoreARevocationRefusesCredentialsAfterARestart` is expected to fail.
