# Bug 255: a forwarding depot's discard removed an order that the hubs had accepted

**Found by** the tester model of recorded histories. A roaming tablet lost its copy at another site's depot, and answered 404 for it.

**Cause.** That depot may not read the order, so it never learns that the author has uploaded the edit elsewhere, and reports the discard for good.

**Fix.** A tablet follows a discard only from a server that holds a subscribed, current channel of the document; a first version also counted former ones. Otherwise it keeps the state and sets it aside.

**Rejected.** A depot that did not report such a discard would leave the author believing that its edit was uploaded.

**Test.** `TestForwardersDiscardRemovesNoAcceptedOrder`.

**Cost.** A roaming tablet that downloaded a forwarded edit needs its own discard if no hub accepts that edit.
