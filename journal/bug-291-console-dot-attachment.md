# Bug 291: an attachment named `.` or `..` blocked its document in the console

**Found by** the tester model of the embedded API and the clients.

**Symptom.** The page showed only an error, so the conflict could not be resolved there.

**Cause.** A browser resolves such a path segment. `formatAttachmentURL` threw for it while the page was rendered.

**Fix.** The attachment is listed without a link.

**Test.** `TestConsoleResolution`, the case of such names.

**Cost.** None.
