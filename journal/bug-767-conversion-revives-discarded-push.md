# Bug 767: a discarded push returns after `fleet shard`

**Found** by a tester model. After the conversion the tablet's push was in the quarantine again, and a later grant merged it.

**Cause.** A record's id depends on the shard count. The conversion renamed the open records, but not the marks of discarded ones.

**Fix.** It renames both. A mark stays on the former hubs: through any other gateway the push has other senders, which makes a new record, as the manual states.

**Test.** `TestConversionKeepsPushesDiscarded`.
