# Bug 1151: a lagging depot refused the edit of an order's new crew

**Found by** a developer model, while tracing [the overload of the fault test](overloaded-fault-test.md).

**How it showed.** An order moves to a crew, whose tablet pulls it from a hub and edits it. Its depot still has the order from before the move, and answered that the credential lacks grants.
The sync failed, or went on to other servers, until the depot had caught up.

**Cause.** The depot judged the edit by its own channel history, although the push showed a later assignment.

**Fix.** A depot leaves that push undecided: it acknowledges and forwards it, and relays a hub's refusal. It already forwarded the refused record, so only the first answer changes.

**Test.** `TestLaggingDepotForwardsAnEditAfterAMoveToItsSender`.
