# Bug 693: a wait for two hubs succeeds after one's rollback

**Open and undiagnosed,** without an expected-failure test. [fresh-seeds-after-routing.md](fresh-seeds-after-routing.md#the-releases-code) has the seed.
