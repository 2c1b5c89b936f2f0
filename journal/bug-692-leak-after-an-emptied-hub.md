# Bug 692: a leak after the only hub restarts empty

**Open and undiagnosed,** without an expected-failure test. [fresh-seeds-after-routing.md](fresh-seeds-after-routing.md#the-releases-code) has the seed.
