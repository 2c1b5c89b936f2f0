# Bug 226: the damage alarm for content that a node out of reach still has (open)

**Found by** the simulation, in seeds 122002865, 122005873 and 122015339 at 845c539. Its checker allows missing content only after a fault has destroyed some.

**Symptom.** A server stores an edit without its attachment, and raises the alarm, although nothing is lost. Reads there give 503 until the content arrives.

**Cause.** A search covers only the nodes that answer within 10 s. By the traces, the holder was a client that did not, a hub two links away in a ring, and hubs that refused a depot which only forwards the document.

**Why it is open.** Waiting for every possible holder would stall the edit, which was bug 10. An alarm that ends by itself when the content arrives was not built.
The checker was eased for these seeds. A review undid that, so a seed that meets this bug fails.
In seed 122015339 the content never arrives: the depot, which may not read the attachment on any hub, reports it as missing for good.

**Test.** `TestAlarmEndsWhenMissingContentArrives`, expected to fail.
