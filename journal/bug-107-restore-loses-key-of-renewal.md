# Bug 107: a second restore locked out the nodes that had renewed in between

**Found by** the tester model of the operator's tools.

**Symptom.** 401, "signing key is not known", although an earlier token was still valid.

**Cause.** A restore generates keys that the backup lacks, and a link used only its latest renewal.

**Fix.** A link keeps the last two tokens of other signing keys. If a server lacks the key, it tries them and the configured token in the same connection attempt, and renews the one that is accepted.

**Test.** `TestLinkReturnsToAnEarlierTokenIfTheKeyOfItsRenewalIsLost`.

**Cost.** Up to three more connections after that refusal.

**Second fix.** A key that a rotation generated is signed by its predecessor, and a depot returns it ([bug 54](bug-54-revocations-that-do-not-hold.md)), so the tokens that it issued stay valid, provided that the hub can verify one depot's token ([bug 221](bug-221-depot-token-of-later-key.md)).

**Left.** A token that was issued, not renewed, with a lost key that a restore generated. Nothing that the hub trusts has signed that key, so accepting it from a depot would let a depot issue tokens (`TestTokenThatWasIssuedBetweenTwoRestoresStaysValid`).
Nor does a later key return once a depot of 0.3.0 has reported the revocation of its endorser, since the endorser's thief could have signed it (`TestLaterKeyReturnsAfterAnEarlierDepotReportedItsEndorserRevoked`).
Accepting a revoked endorser was run: that test passed, and `TestHubAcceptsOnlyAKeyThatAnUnrevokedOneHasEndorsed` failed. A refused token can be issued again, so the refusal stays.
