# Bug 312: a hub refused a depot's state although it had every edit

**Found by** simulation seed 130010848, which was first taken for bug 70.

**Symptom.** A tablet carried a depot's edits to the only hub, which omitted a former channel that the tablet may not write. The depot retained the removed order, and listed it as refused meanwhile.

**Cause.** A refusal stands for a covered state if its sender expects the document in a channel that the hub lacks. That test read the sender's whole channel history.

**Fix.** It reads the current channels.

**Test.** `TestHubAcceptsADepotsStateThatATabletHasDeliveredWithoutAFormerChannel`. **Cost.** None.
