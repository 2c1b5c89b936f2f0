# Bug 287: a feed never ended between a server and a copy of its directory

**Found** by reading the second fix of [bug 92](bug-92-feed-loops-behind-load-balancer.md), and repeated with two depots: requests that alternated between them got the first page of one for ever.

**Cause.** A token named its issuer by the database's incarnation, which a restore replaces but a copy or a volume snapshot keeps. Each server dropped the other's token as its own.

**Fix.** The issuer is the current epoch, which each start draws. The node's name would not separate clones that share a configuration.

**Test.** `TestFeedEndsBetweenAServerAndACopyOfItsDirectory`.

**Cost.** A token that already carries another grows by about 30 bytes for each restart of its server, up to the limit of 64 parts.
