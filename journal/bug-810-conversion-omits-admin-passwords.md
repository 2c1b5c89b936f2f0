# Bug 810: admins could not log in after a conversion to shards

**Found by** a tester model, with `conversion_omits_admin_passwords.py`.

**How it showed.** After `fleet shard`, an admin of `coppice user set` got 401 at every new hub.

**Cause.** Only hubs that are peers exchange the hashes of admins' passwords. The new hubs stop being peers of the former ones when the first shard map is published.

**Fix.** A former hub sends its hashes to a new hub before it reports that the shards hold its documents. The conversion therefore cannot end without them, and the new hubs pass them on.

**Cost.** Such an admin may be refused by a new hub until the conversion has ended.

**Test.** `TestConversionCarriesAdminPasswordsAndPassesAMissingAttachment`.
