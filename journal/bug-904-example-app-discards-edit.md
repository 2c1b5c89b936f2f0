# Bug 904: the example app discarded a dispatcher's edit

**Found by** a tester model, with `example_app_discards_dispatcher_edit.py`.

**Symptom.** Two offline notes outranked a cancellation, and the app's automatic merge deleted it.

**Cause.** `mergeNotes` compared only `channels`, and took all other members from the winner. It also dropped a loser's repeated note.

**Fix.** It merges only leaves that are equal apart from notes and photos, and counts repeated notes.

**Cost.** Other conflicts wait for the dispatcher, or for a server with `auto_merge`.

**Tests.** `TestExampleAppWorksOfflineAndSyncs`, `TestMergeKeepsARepeatedNote`.
