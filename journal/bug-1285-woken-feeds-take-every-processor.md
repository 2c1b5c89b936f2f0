# Bug 1285: one credential's idle feeds take every processor, and slow all writes

**Found** by a tester model as a lead, and confirmed by a developer model.

**How it showed.** 2,000 long polls with selectors that match nothing cut a writer's rate to an eighth. Feeds of another crew cost nothing, because a change wakes only its channels.

**Cause.** Each feed that may read a change evaluates it. A feed left its credential's [scheduler](http-isolation.md) at its first wait, so all 2,000 competed with the writer.

**Fix.** A woken feed takes a slot of a second scheduler of its credential. While it waits, changes accumulate, and one scan covers them.
On the first scheduler, a long query would delay the feeds, and the feeds would use up the limit of 256 requests.

Three alternating runs on 8 idle cores, with one writer, which makes 710 to 900 writes a second without feeds:

| | Before | After |
|---|---|---|
| Writes a second | 95-98 | 351-438 |
| Processor time for each, ms | 61-64 | 14-18 |
| The same at 18 writes a second | 54-64 | 65-74 |
| Delay of a matching change after the fast writes, s | 0.01-0.02 | 0.08-0.72 |

**Left.** The work is still proportional to the feeds that may read a change, and many credentials with a few feeds each are not bounded together. An index of selectors was not built.

**Test.** `TestWokenFeedWaitsForASlotOfItsCredential`.

**A tester model** ran 30 long polls and continuous feeds beside 500 unread feeds of their credential, 70 of which disconnected. None of 700 changes was missed, and the largest delay was 0.1 s.
