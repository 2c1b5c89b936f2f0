# Bug 248: concurrent replacements of a credential lost former grants

**Found by** the tester model of the clients' histories.

**Symptom.** Two partitioned hubs each replaced a tablet's credential. Its offline edit under the first replacement was refused for good.

**Cause.** The merge of two records of a credential kept the later one whole.

**Fix.** A record tells whether it is a replacement. The merge then adds the earlier record's grants and former grants to its former grants, unless the later hub knew of a
final revocation that the earlier did not. A record that is over 30 days older adds nothing, because a depot keeps one that a restored hub has lost for good.

**Test.** `TestConcurrentReplacementsKeepTheFormerGrantsOfBoth`.

**Cost.** None. A replacement by a hub of 0.3.0 or earlier still wins whole.
