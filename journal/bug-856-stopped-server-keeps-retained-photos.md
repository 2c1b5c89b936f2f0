# Bug 856: the last sync of a stopped server left its retained photos behind

**Found** by a tester model (`rollback_loses_retained_photo.py`). `coppice sync` exited with 0, the directory was replaced, and an on-demand tablet's offline edit arrived without its photo.
It takes a hub, or a depot with a tablet of an earlier release, as in a rollback. A current tablet [downloads](omit-only-uploaded-content.md) what no hub holds.

**Cause.** Other nodes get a retained file only by asking for it, and nothing can ask a stopped node.

**Fix.** The sync of a stopped server offers its retentions in pages (`POST /{db}/_retained`), and uploads those that the answer names (`PUT`). It fails if that fails.
A retention that the server already has only gets the later time. The steps of a hub's rollback now import the `_retained` lines, which 0.4.0 and 0.5.0 both accept.

A depot may store a retention for a document that it may edit, and a former channel that it reads. A digest is no credential, so it must send the content for either, unless it could download it.

**The first attempt failed:** 861254bf, in history only. A tester model found three faults.

| Fault | Now |
|---|---|
| The probe was an ordinary attachment request. It started a search, whose result the next sync took for a retention | `MatchRetentions` reads only the server's own keys and files |
| A depot without a write grant could upload | `checkWriteRules` applies |
| A depot's retention of a pending record's file was refused in every sync | It is not offered. No edit refers to a record's id |

**Rejected.** Uploading in every sync of a running server: a depot retains the attachments of all documents that it has dropped.
Failing the sync for a refusal: a depot that has lost a crew could then not be rolled back for 30 days. It logs one error instead.

**Cost.** One request for each 1,024 retentions. A depot sends a file that the hub has never seen once more for each former channel. A broken upload restarts that file.

**Tests.** `TestSyncOfAStoppedServerUploadsItsRetainedAttachments`, `TestDepotUploadsOnlyRetentionsThatItsGrantsCover`, `TestMatchExtendsARetentionWithoutAnUpload`.
