# Bug 1062: a depot's push stayed ahead of the moves that it had revived

**Found by** the routing model, in 1 of 166,000 histories.

**How it showed.** A hub had kept a tablet's dormant moves 2 and 3. A depot pushed move 1, which they continue, and an earlier move 2 of its own. The push stayed in the quarantine.

**Cause.** Issuing move 1 made the kept moves current. The hub compared the push with them while they were provisional, so the depot's earlier move outranked them.

**Fix.** The hub makes its current assignment final before that comparison. The depot's second move is a listed conflict. No cost was measured.

**Test.** `TestHubAdmitsAPushWhoseFirstMoveTheKeptMovesContinue`.
