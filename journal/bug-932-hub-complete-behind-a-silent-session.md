# Bug 932: a hub's last_complete advanced behind a silent peer session

**Found** by a tester model (`hub_stays_caught_up_behind_silent_peer_session.py`). With the packets of the peer's connection dropped, a hub lacked a write for 50 s, and `last_complete` followed the clock.

**Cause.** The silent session kept the receive lock. The status took the settled pull from it, and the contact time from the working session.

**Fix.** A session that waits for the lock also uses the contact time of its holder. A hub that has caught up now sends heartbeats every 4 s as a client too, so that time stays current,
and the peer ends a silent session after 12 s. `caught_up` stays true until then, as on any silent link.

**Cost.** One more heartbeat every 4 s for each pair of hubs and database.

**Test.** `TestHubBehindASilentPeerSessionClaimsNoLaterCompletion`.
