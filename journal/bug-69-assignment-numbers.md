# Bug 69: many offline moves outranked the dispatcher, and the number saturated

**Found by** the tester model of mixed fleets; the journal had admitted both.

**How it showed.** After 128 offline changes of `channels`, a tablet's copy beat a hub's reassignment. After 65,535 reassignments on servers, later ones united, so the former crew kept the order.

**Cause.** A tablet's number carried into the servers' digit, and a server's move used 256 of the 2^24 numbers that every release accepts.

**Fix.** The [rank](bug-61-overruled-entries.md) of a tablet's move stays below the next server's.
A number that fills its entry continues in two more (`internal/revtree/reserved.go`). The low part has an entry for each value of the high part, so entries still merge by maximum.
That lasts for 2^40 moves on servers.

**Tests.** The `toggle` scenario of `reassignments.txt`, and `TestMovesHoldBeyondTheLargestEntry`. It replaces `TestServerMovesOutlastTheMultiplesOfTheIncrement`, which counted to 70,000
without a concurrent move.

**Cost.** One entry for each move of a tablet beyond the 127th since a server's, and one for each channel and 65,536 moves.

**Attempts that failed.** A step of 2 instead of 256 in the last 2^20 numbers lasted for 585,000 moves, and a tablet's concurrent move then tied with the server's.
A refusal at the limit lets one forged number block every reassignment.
