# Bug 2050: a reachable depot misses the window of an old hub

**Found by** simulation seed 960019355: "served without a move that a reachable depot holds". It was not tried on real processes.

**How it shows.** An old hub has a serving peer that lacks a move, and the only depot holds it. The network's latency is up to 200 ms. A replay with added log statements gave these times:

| Seconds | Event |
|---|---|
| 197.22 | The hub is still catching up from its peer, and refuses the depot |
| 197.32 | The hub opens its window of 4.5 s |
| 197.40 | The refusal reaches the depot, which draws a backoff of 4.09 s |
| 201.49 | That backoff ends. An earlier attempt had taken 0.52 s to reach the hub's admission check |
| 201.97 | The hub has admitted no depot, and serves its peer's state |

**Cause.** `reconnectWindow` exceeds a depot's longest backoff, 4.2 s, by only 0.3 s. The refusal's return, the dial and the Hello must all fit into that.
The hub's own refusals raise the backoff to its limit. The window and the backoff are the same in dc4ce88c, so the later fixes of recovery did not cause this.
Unlike [bug 408](bug-408-stale-peer.md), the depot is reachable, and a fix is possible. It fails safe in the same way: the depot keeps its writes, and uploads them.

**Not fixed.** It was found after the last product change of 0.6.0, and neither option was tried:

- Limit a depot's backoff after a "not ready" answer, as `selectMaxBackoff` does for the credentials. That sends more requests to a recovering hub.
- Lengthen the window. That delays every restore.

**Tests.** `TestOldHubWithAStalePeerAwaitsASlowDialAfterTheLongestBackoff` is expected to fail: a dial of 600 ms begins after 4.2 s. Its control, which begins after 3 s, passes.
The fix should add the seed to `test/simulation/testdata/failed_seeds/default.txt`.
