# Where the time goes after the work on the tail

## The question that one machine cannot answer

[Manifests](manifests.md), [moving catch-ups between hubs](load-balancing.md) and [larger blocks](cold-edits.md) had run only in small fleets.
Do they meet their targets on hubs that hold 12 million documents, and what breaks first beyond the specified load?
