# Bug 138: a relay to CouchDB copied nothing if one document was deferred

**Found by** the tester model of the clients and connectors. The cause, the fix and the test are those of the relay in [bug 77](bug-77-one-document-stops-replicate.md).
