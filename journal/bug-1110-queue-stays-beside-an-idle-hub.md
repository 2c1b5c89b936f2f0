# Bug 1110: thousands of catch-ups wait at one hub while the other is idle

Open. A tester model found it in [the overload of a full-size fleet](where-the-time-goes-after-the-tail-work.md#what-breaks), in one run.

## How it showed

19,600 tablets reconnected within 10 s. Hub 0 was killed at second 15, and served again at 56. Hub 1 then redirected about 6,300 tablets within 10 s, and kept 6,200 sessions.

| | Hub 0 | Hub 1 |
|---|---|---|
| Seconds | 56 to 134 | 62 to 190 |
| Sessions ended a second | 85 | 29 |
| Processor time per session, ms | 66 | 159 |
| Queue at seconds 134; 190 | 0; 0 | 4,900; 3,300 |

Hub 0 was nearly idle from second 134 on. 1,896 tablets had not finished after 190 s, when the benchmark cancelled them.

## Likely cause

It was not traced, and no profile covers that interval.

- `listRedirectable` omits resumed sessions and those that were redirected once, and `selectExcess` those that have had a slot. No rule moves any of them later, however long they wait.
- A client marks a catch-up as resumed once it has run for 1 s. Resumed sessions use smaller units and send no manifest, which may explain the processor time.
  Tablets that the kill had sent to hub 1 received 159 KB and sent 24, against 132 and 14 for those that hub 0 finished.

## Test

None yet. `bench storm -scenario burst+kill-hub` does not restart the hub during the storm.
