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

A second tester model tried it for devices only, which leaves the assign grant as it is (0b8cd176, not in this history; `handleProgress` also requires `Push.Settled`).
The script above then passed. Three fleets with about 21 crew changes each left 1 record in the quarantine instead of 10. That was not kept either:

- It only narrows the bug. A removal that does not cover the latest edit leaves the order editable, although both directions settle.
- Today the server ends the grants before it reads the tablet's next page. With the change, its sender handles the acknowledgement concurrently with that page,
  so `caught_up` no longer implies their end. `TestOfflineEditsUploadAfterTheCredentialIsReplaced` relies on that, and no endpoint offers it another condition to wait for.

An exact fix needs the tablet to report, in order with its pages, that it shows no document of a lost channel. That is a change of the protocol.
The tablet could instead refuse such edits, but a 409 for a document that it still shows would make a client's retry loop spin. Neither was built.

**Open.** `TestEditDuringACrewChangeNeedsNoRelease` is expected to fail.
