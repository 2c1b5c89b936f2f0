# Bug 53: a grant change on the other hub restored a replaced password

**Found by** the tester model of access control.

**Symptom.** After a partition, the old password and its cookies worked again on both hubs.

**Cause.** Of two concurrent versions of a user, the later won whole. The same restored withdrawn grants and admin rights, and two changes in a row even undid a removal.
A change on a restored hub likewise outranked the signed revocation that a depot returned later.

**Fix.** A record says when its password was set and whether it withdrew access. The merge takes the newer password, and intersects the rights if the later writer had not seen a withdrawal.
A replaced password has a signed revocation of its own, and a record whose writer had not seen a revocation is inactive.

**Tests.** `TestConcurrentChangeOfAUserRestoresNoAccess`, `TestChangeOnARestoredHubRestoresNoAccess`.

**Cost.** A grant that is added concurrently with a withdrawal must be added again. Where an older hub's record leaves the order of two passwords open, the user is disabled.

**Left.** Servers of 0.3.0 or earlier merge as before, until they are upgraded or the user is set again.
