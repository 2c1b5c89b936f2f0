# Bug 1371: a proxy that refuses one document ends every push

**Found by** a tester model, with a proxy in front of CouchDB that answers 403 to a request that contains `<script>`, as a web application firewall does.

**How it shows.** Each call ends with 403, and none of 20 documents arrives. So it is with 406.

**Cause.** `sendBulk` bisects a request only after 400, 413 and 500.

**Fix.** 403 and 406 count as 500 does: if an empty `_bulk_docs` succeeds, bisection finds the revision, which is set aside. Otherwise the call fails as before.

**Not changed.** `_bulk_get` and `_revs_diff`, which became [bug 1630](bug-1630-proxy-refuses-one-id.md).

**Test.** `TestPushIsolatesARevisionThatAProxyRefuses`.
