# Bug 92: a stock client behind a load balancer without affinity looped on the feed

**Found by** an earlier tester model of load, and recorded in the project's journal.

**Symptom.** A client whose requests alternated between two hubs read the first page for ever.

**Cause.** A server restarts the feed for another server's token, and its answer replaced that token.

**Fix.** A token carries along those of up to 63 other servers, and each server resumes from its own.

**Second cause.** A hub that was seeded from the other's backup shares its epochs, so each took the other's token for its own, and dropped it. A token that carries others
now names its issuer, the database's incarnation. A server keeps those of other issuers, and drops its own, so changes of grants do not lengthen it.
Masking every token with the incarnation was rejected: it would restart all feeds after an upgrade.

**Tests.** `TestFeedEndsWhenItsRequestsAlternateBetweenServers`, `TestFeedEndsWhenItsRequestsAlternateBetweenManyServers`,
`TestFeedEndsBetweenAServerAndOneSeededFromItsBackup`, `TestChangesOfGrantsDoNotAccumulateTokens`.

**Cost.** The client reads each server's feed once. After it has used another server, a restored or recreated database or other grants, its tokens are longer, and differ from `update_seq`.

**Left.** Checkpoints and cookies still belong to one server, so without affinity a new replication may start from the beginning. A token has room for 64 servers.
