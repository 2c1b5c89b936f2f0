# The web console

**Problem.** An operator needs fleet health, stale devices and conflict resolution with nothing to
install, at 40,000 devices and 2,000 branches, while every id, body and device name is untrusted text.

| Decision | Alternative | Why |
|---|---|---|
| Plain ES modules, JSDoc checked by `tsc` | A framework and a bundler | `go build` must be the whole build. A committed bundle cannot be reviewed. The pages are tables and two drawings. |
| Public static files, data behind the session cookie | Authenticate the files | CouchDB's 401 has no `WWW-Authenticate` header, so a browser would show no prompt. The login form has to load first. |
| Trusted Types with no policy (`trusted-types 'none'`) | Escape on output | Escaping fails once per forgotten call. Here `innerHTML` throws, and the browser test fails on any violation. |
| Bodies stay text (`json.js`) | `JSON.parse`, then `JSON.stringify` | That round trip turns `12345678901234567890123` into `1.2345678901234568e+22` and moves integer-like keys to the front. Resolving would have saved the damage. |
| Devices counted, filtered and paged on the server | Send the list | The overview polls every 10 s, and one record is about 250 bytes: 10 MB per poll at 40,000. |
| Latency history from a ring in the node | Sample `/metrics` in the page | The 7am storm is over before anyone opens the page. |
| One row per leaf, columns by rank of generation, eight leaves per page | One node per revision | A trunk at generation 900 beside a branch at 65 is unreadable to scale, and 2,000 branches of 100 ids are up to 200,000 nodes. |

The rows of the tree are ordered depth first with the latest fork first, which keeps lines from crossing.

The comparison is a longest common subsequence over lines, after removing the common prefix and
suffix. Past four million table cells it pairs lines by position: still correct, but an insertion
then marks every later line.
