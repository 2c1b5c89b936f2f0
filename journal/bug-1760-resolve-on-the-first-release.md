# Bug 1760: `resolve` against a server of 0.1.0 discarded attachments

**Found by** a tester model with `resolve_on_previous_server_loses_photo.py`, in 0.5.0. The manual then only warned of it.

**How it showed.** The command promises to keep the attachments of every leaf. A server of 0.1.0 keeps only those of one, and the command exited with 0.

**Cause.** 0.4.0 detected that server and refused. The check went with the support for syncing with it (5d0be62d).

**Fix.** The command always sends `discard_attachments`, also if it is false. Every release since 0.2.0 knows that member, and 0.1.0 refuses a request with an unknown one.

**Rejected.** The former check read `GET /{db}`, which on a sharded hub needs every shard.

**Cost.** A server of 0.1.0 now refuses every resolution by this command. Its own executable still resolves there.

**Test.** `TestResolveOnTheReleaseLosesNoAttachment` now runs against all five releases. It had been skipped for those that do not sync.
A tester model confirmed that it fails against 0.1.0 without the fix.
