# Bug 1110: thousands of catch-ups wait at one hub while the other is idle

A tester model found it in [the overload of a full-size fleet](where-the-time-goes-after-the-tail-work.md#what-breaks), in one run.

## How it showed

19,600 tablets reconnected within 10 s. Hub 0 was killed at second 15, and served again at 56. Hub 1 then redirected about 6,300 tablets within 10 s, and kept 6,200 sessions.

| | Hub 0 | Hub 1 |
|---|---|---|
| Seconds | 56 to 134 | 62 to 190 |
| Sessions ended a second | 85 | 29 |
| Processor time per session, ms | 66 | 159 |
| Queue at seconds 134; 190 | 0; 0 | 4,900; 3,300 |

Hub 0 was nearly idle from second 134 on. 1,896 tablets had not finished after 190 s, when the benchmark cancelled them.

## Cause

That run was not traced. Three rules each keep a tablet in the queue for ever, and a test shows each.

- The client looked for another hub only among the servers that its pass had not tried. A tablet that the kill had sent to hub 1 had none left.
- The hub never redirected a resumed session, and a client marks a catch-up as resumed once it has run for 1 s.
- A session stayed once it had had a slot or a page, however long it then waited for the next.

Resumed sessions use smaller units and send no manifest, which may explain the processor time. That is unchanged.

## Fix

The exceptions exist because a move costs more than a short wait. They now end once a session has waited for 5 s and for most of its life.
The bound on the two queues still decides how many move. The client also dials the servers that have failed in its pass.

It still moves once in a pass. With repeated moves, a tablet that the other hub refuses would lose its position in the queue every 5 s.

**Cost.** An overdue tablet repeats the comparison that it has made with the first hub. The overload was not repeated at full size.

**Tests.** `TestQueuedTabletsReturnToAHubThatHasRestarted`, `TestOverdueTabletsMoveAfterTheirFirstPage` and `TestResumedCatchUpsStayInTheQueueUntilTheyAreOverdue`.
The last replaces a test that required resumed sessions to stay for 30 s beside an idle hub.

A tester model ran 24 tablets against a throttled hub, and restarted its peer after about 10 s. The last sync ended after 20 s instead of 65 s, in one run of each.
That hub may have counted as slow, so the run shows the client's change, and not that of `selectExcess`.
