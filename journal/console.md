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
suffix. Past a limit it pairs lines by position: still correct, but an insertion then marks every later line.

## Interruptions

The first console rebuilt the whole page for each route and refreshed only the overview. That one choice caused most of the reported faults: a lost
text, lost focus, and "healthy" beside a dead server.

| Problem | Options | Choice |
|---|---|---|
| A typed merge is lost | `localStorage` outlives a logout and is shared by tabs that edit one document; the URL cannot hold a body | `sessionStorage`, deleted by a logout but not by an expired login |
| Refreshing an open document | It would change the leaves that Resolve deletes while the operator reads them | Only health and alarms refresh there |
| A lost reply | An idempotency key needs server state. Chromium also repeats a POST on a reset connection, so the page saw a 409 for its own write | Read the tree: a child of the kept leaf with the same members is ours. "Nothing was written" needs that leaf to be a leaf still |
| Two nodes on one host share `AuthSession` | A second `Set-Cookie` for everyone, which stock clients would have to parse | A cookie named after the node, only for requests with the console's header |
| 3 changes in 5,000 lines marked 3,000 | The table of the longest common subsequence was capped at 4 million cells. Anchoring on unique lines fails on repeated readings | Myers's algorithm, capped at 3,000 differences; checked against a naive one on 40,000 pairs |
| Right-to-left keys | `bidi-override` shows the letters reversed | Each non-ASCII string is a `bdi` element. The editor is a text area, and still reorders them |

The test of the disk-full banner substitutes the server's answer. That of the damage banner uses a damaged directory.
