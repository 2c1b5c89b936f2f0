# The first witness gate was withdrawn

6b67497c, 80f052ce and 5a8a85c9 made a restarted hub wait for a peer or a depot, and a6bb3ac0 deleted bucket objects only for removals that
a peer or a backup holds. The design stands; these results do not:

| Case, with 2 hubs and 8 depots as processes | Restart to ready | Target |
|---|---|---|
| Peer up | 0.05 to 0.09 s | 1 s |
| Peer killed; also one depot down | 0.7 to 2.8 s; 4.6 s | 5 s |
| Peer paused | 37 to 38 s, not traced | 5 s |

`TestRestartedHubServesOnceItsPeerHasDelivered` also failed in both of its runs in CI: one second after a peer's return from an hour's absence,
the hub was still not ready. Rather than relax that test, the commits are reverted until both are fixed.
