# Bug 271: an overruled creation takes the order on an empty hub

**Found by** simulation seed 131010323. **Open.** It was not reproduced on real processes.

**How it shows.** A hub overrules a second creation of an id, and then loses its disk without a peer. The node that still holds the second creation uploads first. Its crew gets the order, and the first crew loses it.

**Cause.** A hub keeps the channels of the creation that it met first, because a depot's or tablet's decision may favour the second.

**Rejected on paper.** Following a decision that a hub has attested. The empty hub is in the state of a second hub that has accepted its own creation during a partition, and gets the same transfer and attestation.
That hub must keep its crew, so that the two hubs unite their creations.

**Test.** The scenario `second_creation_refills_hub` is expected to fail.

**Still open.** A tablet can forge a final creation with any time, so a hub that believed it would let any crew take any id. Signed assignments would tell the two apart, at about 160 bytes per document.
`TestEmptyHubQuarantinesTheSecondOfTwoCreations` checks the result and the release, and `TestEmptyHubRegainsTheCreationThatItHadChosen` is expected to fail.
