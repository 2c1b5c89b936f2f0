# Bug 137: a reader at ten times the minimum rate was disconnected

**Found by** the tester model of clients and connectors.

**Symptom.** A client that read 11 KB/s got 3.9 of 30 MB.

**Cause.** The deadline times one write, and Linux wakes a writer only when a third of a send buffer of up to 4 MiB is free.

**Fix.** Accepted connections set `TCP_NOTSENT_LOWAT` to 32 KiB.

**Test.** `TestAcceptedConnectionQueuesLittleUnsentData`.

**Cost.** A large response or sync over TCP wakes its writer more often.
