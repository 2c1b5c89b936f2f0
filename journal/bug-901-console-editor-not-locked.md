# Bug 901: the console's editor was usable during a request

**Found by** a tester model in Chromium with 600 ms of latency (finds 2 and 4 of the console's findings).

**Symptom.** A key press after "Accept changes" dropped the accepted members. Text typed during Resolve vanished, and the reply opened the id in another database.

**Cause.** The old editor, with the old text, stayed editable until the page had loaded again. The reply deleted the draft and navigated unconditionally.

**Fix.** Both actions lock the editor until it is replaced. A reply keeps a draft that has changed meanwhile, and navigates only if the document is still open.

**Cost.** None measured.

**Tests.** "the editor is locked until ...", "a pending resolution locks ..." and "the reply to a resolution ..." in `console_resolution.test.js`.
