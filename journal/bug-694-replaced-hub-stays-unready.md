# Bug 694: a replaced hub stays unready

**Open and undiagnosed,** without an expected-failure test. [fresh-seeds-after-routing.md](fresh-seeds-after-routing.md#the-releases-code) has the seed.
