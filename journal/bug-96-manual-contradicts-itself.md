# Bug 96: the manual contradicted itself, and a single hub could not follow its rollback

**Found by** the tester model who listed the promises, and the tester models of the clients and of the leads.

**Cause.** A summary on one page was not changed when another page gained an exception. No test ran the rollback of a single hub.

| Statement | Outcome |
|---|---|
| No false conflict; a stock peer loses no edit | The code keeps more of both (bugs 14, 18, 26, 27, 132). The README names the rest |
| A paused upload is pending with a reason; revocations continue on a full disk | The code now keeps both (bugs 88, 55) |
| Only a drop removes a leaf; a node reads all its writes | The guarantees name discards and reassignments. Reading a reassigned document would be a leak |
| A disk may be restored at any time | Recovery gives the two limits of age, and an alarm reports them (bug 24) |
| The former crew cannot regain a document; a sole leaf decides the channels | Only an offline edit cannot return it. The table of reassignments has the exceptions |
| Upgrade in any order | True, but on-demand links need upgraded hubs |
| A depot can write any document | It cannot add a channel to one that it could never read, which is the safer rule |
| Writer ids have no limit, and end at 1,500,000 | That limit is on sync. A node's own id is exempt |
| `Status.CaughtUp` and `Status.Refused` | Their comments were wrong |
| The HTTP page lists every difference from CouchDB | `_design_docs`, multiple queries and `Range` were fixed. Three differences are now listed |

The three that stay refuse a request and change nothing: `COPY` with a local document, the deletion of an absent one, and a stub with the digest of CouchDB's gzip encoding.
Ignoring that digest, as CouchDB does, was rejected: a stub may name another leaf's attachment by its digest, and would silently get the parent's photo once that leaf is gone.

**The rollback.** `coppice sync` exits with 3 on a single hub, and the steps did not say that the new binary must serve the moved directory, nor what `_replicate` omits.
They are now commands. Both servers run on loopback, so no revoked device reaches the restored hub before its revocation is repeated.

**Tests.** `TestSingleHubRollsBack` runs the page's commands with each release. `couchdb_details_test.go` and `documented_differences_test.go` of `internal/httpapi` have the requests.

**Cost.** A single hub is down while its databases are copied.
