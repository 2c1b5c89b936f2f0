# Bug 691: a download that a failover abandoned stayed for 30 days

**Found by** seed 140000035 with `-small-disks` at f5487695. A tablet was killed while it uploaded two photos to one hub, and sent their successors to the other. The first hub kept both, beyond the check's bound.

**Cause.** A lease ended when the same credential changed the document, or when the blob got a reference. Neither happens if a later edit arrives through the peer.

**Fix.** A lease remembers the version vector of the state that it completes. Once the document covers that, the lease lasts 10 minutes from the last start of its download.

**Rejected.** Ending it at once would remove the file under a running download. Shortening it at any change of the document would restart the upload of a hot document's photo after every long absence.

**Not covered.** The version vector is only in memory, so after a restart the 30 days apply. Such files still give way when space is short.
