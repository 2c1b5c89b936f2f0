# Bug 951: a conversion to shards ended before the history, and dropped `revs_limit` and other databases

**Found by** a model that listed what a hub holds beside its documents, and compared a converted fleet with its former hubs.

| A hub holds | In a conversion |
|---|---|
| History records | Were uploaded after the documents, and nothing waited for them. A new hub served 32 of 40 rows, and a gateway that was replaced then lost the rest. Now a former hub reports only once each shard has answered its records |
| `revs_limit` | The new hubs had 1,000, and cut a path of 1,200 ids under a former limit of 3,000. `fleet shard` now writes the limit into their links. A request at the end would come after the pruning |
| A database that `fleet init` did not create | Stayed on a gateway, which the manual exempts from backups. `fleet shard` now refuses |
| Fingerprints, credentials, revocations, users, the policy | Arrived, and stayed valid after the former hubs were revoked |
| Admins' passwords, retained attachments, a bucket | Have their own entries |
| Device reports | From reading: a gateway loads the stored ones and relays them |
| `_local` documents, logouts, ends of former grants, witnesses | Belong to one server, and stay |

**Cost.** The new hubs answer 503 until the history is uploaded.

**Left.** The command sees the limit and the databases of only the hub that it calls. A region has its own gateway's history when the conversion ends, and gets the other's from its peer.

**Tests.** `TestConversionCarriesTheRevsLimitAndEndsAfterTheHistory`, which failed 1 of 3 runs without the wait, `TestHistoryOfAShardIsUploadedOnceItsOwnRecordsAreAnswered` and `TestConversionRefusesAHubWithAnotherDatabase`.
