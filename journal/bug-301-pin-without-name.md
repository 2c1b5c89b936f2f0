# Bug 301: `attachments pin` without a name pinned nothing

**Found by** the tester model of the operator's tools.

**Symptom.** The command succeeded, and no photo was downloaded.

**Cause.** The absent argument defaulted to `-`, as a file name does, and became the name of the pin.

**Fix.** An absent name is empty, which pins the whole document. The other callers of `getArgument` take files.

**Test.** `TestPinWithoutANameCoversTheDocument`.

**Cost.** None. A pin that 0.3.0 stored in that way must be added again.
