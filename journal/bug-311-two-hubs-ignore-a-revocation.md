# Bug 311: with three hubs, two kept accepting a revoked key

**Found by** the tester model of the second fix of [bug 246](bug-246-hub-issues-with-revoked-key.md), in 2 of 6 runs.

**Cause.** The key had signed every hub's token, so the hub that revoked it refused both peers before they had the record. Each ignored that rejection, because the other delivered.

**Fix.** A rejection that names a revocation blocks a hub's credentials until that peer delivers, unless the peer itself is revoked. Pushing the signed revocation to the refused
peers was rejected: in a fleet of two hubs, it would also stop the one that has revoked the key.

**Tests.** `TestTwoHubsDoNotIgnoreAThirdThatHasRevokedTheirKey`, `TestRevokedHubDoesNotStopTheOtherTwo`.

**Cost.** Those hubs answer 503 until they have new tokens, as one of two hubs does.

**Left.** The tester model of this fix found these cases, for which no code was tried. The reason is not stored, so both hubs accept the key again if they restart while the third is down:
`TestBlockOfARevokedKeySurvivesARestart`. And the fix lets a hub that has revoked its peers block them also after it is stopped and revoked, until both restart: `TestRevokingAStoppedHubEndsItsBlock`.
A peer is judged by its name, so a revoked hub regains that power if its name is issued again.
The fix stays, since accepting a revoked key was worse. Storing the reason alone would remove that remedy.
