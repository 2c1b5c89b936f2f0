# Bug 92: a stock client behind a load balancer without affinity looped on the feed

**Found by** an earlier tester of load, and recorded in the project's journal.

**Symptom.** A client whose requests alternated between two hubs read the first page for ever.

**Cause.** A server restarts the feed for another server's token, and its answer replaced that token.

**Fix.** A token carries along those of up to three other servers, and each server resumes from its own.

**Test.** `TestFeedEndsWhenItsRequestsAlternateBetweenServers`.

**Cost.** The client reads each server's feed once. After it has used another server, a recreated database or other grants, its tokens are longer, and differ from `update_seq`.

**Left.** Checkpoints and cookies still belong to one server, so without affinity a new replication may start from the beginning. More than four servers still loop.
