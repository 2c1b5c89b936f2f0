# Mixed versions

## Problem

Tablets are offline for up to three weeks, so a fleet runs two versions for at least that long. No test ran two
versions together, `coppice version` printed `(devel)` for a build outside a git checkout, and a server could not tell
which devices were upgraded. A peer with another protocol version was reported as a "malformed sync message", which the
server logged only at debug level.

## Where the software version travels

| Option | Result |
|---|---|
| A field of `Hello` | The first plan. d3e9d77 refuses bytes after the last field, and a client does not know the server's version when it sends `Hello` |
| A message under a capability | Not built: it is unavailable exactly when it is needed, for a peer whose `Hello` cannot be decoded |
| `User-Agent` of the upgrade request, and a response header | Chosen. The response uses `Coppice-Product`, because proxies replace `Server` |

d3e9d77 sends Go's default `User-Agent`, which identifies it as 0.1.0.

The version is a constant plus the commit. The module version that the go command records is not enough: Go 1.26
records none in an exported tree or a git worktree. In an application that embeds Coppice the recorded commit is the
application's, so it is left out.

## The test

Two orders of upgrade put the older version on each side of each link, so two fleets cover all ten mixed pairs (hub
and hub, depot and hub, depot and depot, tablet and depot, tablet and hub). `fleet init` gives every node the hubs as
further upstreams. The test removes them, because a failover would hide a pair that cannot sync.

It took 72 to 90 s and about six minutes of processor time on a busy 32-core machine, which is why it is a CI step of
its own.
