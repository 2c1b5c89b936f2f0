# Bug 1601: an edit during a crew change is refused

**Found by** a tester model. A fleet under load, with moves of tablets and no fault, left 11 records in the quarantine.

**How it showed.** A tablet with 3,000 orders changed its crew on a link of 40 KB/s. While their removals arrived, its user edited an order that it still showed.
The hub refused the edit. The tablet keeps and lists it, and the hubs have it in the quarantine, so nothing is lost. An edit before the move is accepted.

**Cause.** `incomingSession.handleProgress` ends the former grants once the client's upload has settled. The tablet accepts edits of each order until its removal arrives, which is later.
By that rule, a tablet that loses its connection in between has every offline edit of the remaining orders refused.

**Tried.** Ending the grants only once both directions have settled makes the test pass. It was not kept:

- The same call ends a depot's assign grant, which would then also await the depot's download.
- The server learns of the download's end after the tablet has reported `caught_up`. A test requires that a write is refused from that moment, and could fail by timing.
- By reading, an edit that is made just before its removal can still arrive after both directions have settled.

The tablet could instead refuse edits outside its subscription, as it does for hidden documents. That was not tried.

**Open.** `TestEditDuringACrewChangeNeedsNoRelease` is expected to fail.
