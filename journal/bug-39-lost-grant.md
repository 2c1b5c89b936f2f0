# Bug 39: one lost grant suspended all removals

**Found by** the tester models of mixed fleets and of sync.

**How it showed.** After a depot's credential lost a channel that its link still listed, no reassigned order left the depot or its tablets. The tablets of the lost channel stayed
on the depot, received nothing, and were `caught_up`.

**Cause.** A removal counts only from a server that has all subscribed channels, and "not granted" counted as "not held". The list of complete channels shrank only with the configuration.

**Fix.** The same as for [a link without channels](bug-38-link-without-channels.md): the subscription has only granted channels. A change of it already removes documents,
resets checkpoints and updates the complete channels. The depot still reports the channel under `missing_channels`, and is not caught up.

**Test.** `TestDepotWithoutOneGrantRemovesAndDisclaims`.

**Rejected.** Ignoring ungranted channels only in the test for completeness: a checkpoint with another upstream would stay past the dropped documents when the grant returns.

**Cost.** A suspended grant now drops that channel's documents, and its return downloads them again. So does a depot that lags behind a user's new grant, until it has caught up.
