# Bug 641: a former grant admitted an edit of 0.4.0 without its move

**Found by** seed 524001735. The first guess, a gap in the model's `canDrop`, was wrong.

**Cause.** A tablet of 0.4.0 moved an order from b to c, and lost its grant for b before it synced. The hub removed the claimed move under the present grant,
and then tried the former grants with what remained. The order stayed in b as a listed conflict, and the tablet dropped it.

**Fix.** `admitChange` reconciles the push under each grant that it tries. `TestFormerGrantAdmitsAMigratedMove`.
