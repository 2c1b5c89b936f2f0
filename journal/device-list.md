# One device list

## Problem

Finding unsent work took a query of each of 302 servers, none of which had a pending count. Moved and revoked tablets stayed listed, and drove `device_max_lag_seconds`.

## Decisions

**The tablet reports nothing.** A count in its Hello would be taken before the upload, and so be wrong after every successful sync. The server already knows what was offered
and not merged, what it refused, and which refusals it has relayed. The cost to a catch-up is one row in the next batch. The price: edits made since the last contact are unknown, as they would be in any design.

**Reports are not documents.** In `_auth` they would be signed, kept as revision trees and sent to all 300 depots, 40,000 times a day or more. They are rows in a table in memory,
where the latest contact wins. A server pushes its changed rows upward; a hub also writes them to its metadata. The receiver's instance id tells a sender when to repeat everything.

**A connected device is reported every 5 minutes,** and counts as connected for 11. Otherwise a depot that is cut off would leave its tablets connected for ever.

## Measurements

One hub process on 8 shared cores (load average 90 to 150 on 32), 400,000 credentials in 3,000 groups, 398,000 reports, pages of 50, four requests each.

| Version | Unfiltered page | Filtered page | `/metrics` |
|---|---|---|---|
| Maps by name for credentials, reports and the join | 1.6 to 2.4 s | 1.3 to 2.1 s | 1.8 to 2.5 s |
| Slices, and one lookup in a large map per device | 0.7 to 0.9 s | 0.4 to 0.7 s | 0.6 to 0.7 s |

The load differed between the two runs, so the ratio is rough. The first request after a start took 13 s, while the hub read 800,000 records; it starts to read them by itself.
An index by last contact would make a page independent of the fleet's size, but each listing also counts every state, and the target was met without it.
