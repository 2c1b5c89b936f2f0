# Bug 179: the 503 of a restored hub did not name the cause of its wait

**Found by** CI. It was never released.

**Symptom.** Two restored hubs waited for a third. A read answered "a server cannot authenticate this node yet", and not that every hub must answer.

**Cause.** Since a7e2324, `OpenClientHandle` returned the reason of the requested database before that of the credentials, for which the database was waiting.
The first guess, an intermittent effect of the fix of bug 54, was wrong: the test failed 60 of 60 runs.

**Fix.** The reason comes from `CheckReady` again, which names the credentials first. The same requests are refused.

**Test.** `TestRestoredHubsWaitForTheThirdUntilOneIsOverridden`, unchanged.

**Cost.** None.
