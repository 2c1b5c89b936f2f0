# Bug 1372: the retries of failing attachments hold back all later documents

**Found by** a tester model, in the fix of [bug 779](bug-779-forbidden-attachment-stops-pull.md). A node copies 5,000 orders with a photo, and then one without, from CouchDB to a hub whose bucket is down.

**How it shows.** After 150 s the call has not returned, and the last order has not arrived. Before that fix, the call ended with 502, also without that order.

**Cause.** Each revision gets five attempts, which hold one of eight transfers for about 2 s. So the feed advances by about four revisions a second.

**Fix.** Once eight transfers in a row have been set aside for a temporary error, each gets one attempt, until one succeeds. The call returns after 22 s with the last order and 5,000 failures, which the next call copies.

**Cost.** An outage of the attachments that lasts over about 3 s sets more revisions aside. If successes and failures alternate, each failure still takes its five attempts.

**Test.** `TestOutageOfAllAttachmentsEndsTheirRetries`.

**Another tester model** let continuous replications set aside 100 and 1,300 revisions in a pull, and 200 in a push that a proxy refused. All arrived within 23 to 61 s of the outage's end.
