# Bug 69: many offline moves outranked the dispatcher, and the number saturated

**Found by** the tester of mixed fleets; the journal had admitted both.

**How it showed.** After 128 offline changes of `channels`, a tablet's copy beat a hub's reassignment. After 65,535 reassignments on servers, later ones united, so the former crew kept the order.

**Cause.** A tablet's number carried into the servers' digit, and a server's move used 256 of the 2^24 numbers that every release accepts.

**Fix.** The [rank](bug-61-overruled-entries.md) of a tablet's move stays below the next server's. In the last 2^20 numbers a server's move takes 2 instead of 256.

**Tests.** The `toggle` scenario of `reassignments.txt`, and `TestServerMovesOutlastTheMultiplesOfTheIncrement`.

**Cost.** One entry for each move of a tablet beyond the 127th since a server's.

**Left.** The numbers end after about 585,000 reassignments of one document. A refusal at that limit was rejected, because one forged number would then block every reassignment.
