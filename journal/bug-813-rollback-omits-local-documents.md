# Bug 813: the steps of a rollback deleted `_local` documents

**Found by** a tester model, with `followup/rollback_drops_local_documents_of_tablet.py`.

**Cause.** A rollback starts from a backup or an empty directory, and no sync carries a `_local` document. The manual did not say so for tablets and depots.

**Fix.** Only the manual changed: its steps now copy those documents by id, and replace `follow_groups`, with which an earlier release does not start.
The script runs the former steps, so it still fails. It deletes the only directory with those documents and then runs an earlier release, so no change of this version can make it pass.

**Left.** No endpoint lists `_local` documents, so the operator must know the ids that the application uses.
