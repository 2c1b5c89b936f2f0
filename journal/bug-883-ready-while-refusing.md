# Bug 883: a node that refuses every client reports itself ready

A tester model found it with `empty_depot_is_up_while_refusing_clients.py` and `ready_metric_ignores_failed_storage.py`. An empty depot had 200 on `/_up`, and a node with failed storage had `coppice_ready 1`.

**Cause.** `/_up` ignored a depot without any key. The metric and the status repeated a part of the check of `/_up`, without the storage.

**Fix.** `CheckReady` calls `CheckUp`. A depot with a depot's token is not up until it has received credentials.

**Failed.** Including manual links deadlocked a test and two reproductions, which wait for `/_up` before they request the first sync. Such a depot only reports `coppice_auth_refusing`.

**Cost.** A new depot of a fleet is not up before it has reached an upstream.

**Test.** `TestIncompleteNodeRefusesEveryRoute`, and a scenario in `credentials.txt`. `TestEmptyServerThatReachesNoServerDoesNotRejectValidCredentials` waited for 200 from such a depot, and now requires 503.
