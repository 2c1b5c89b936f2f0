# Bug 792: a full depot downloads the same documents without end

**Found by** a tester model, with `full_depot_repeats_its_download_without_end.py`.

**How it shows.** With 140,000 waiting orders, the hub sends about 600,000 documents in 20 s. The depot recovers once space is freed.

**Cause.** `receiver.advance` ends the session at `maxDeferred` without a stored checkpoint, and the next session does not wait for space.

**Fix.** A server already counted a device's refusals past 4 MiB, instead of listing them, and read the feed again later. Every receiver now does so past 131,072 refusals, so the session
goes on, and waits for space like a smaller one. Once half of the listed documents have passed, or after ten minutes, a new session reads the feed from its start. A client does not propose
such a checkpoint, so the range digests apply. The script's hub sends 140,005 documents instead of 561,511 in half a minute, and `set_aside_count` is 140,000 instead of 0.

Withholding the acknowledgement until there is space was rejected: the removals and deletions that free space would wait behind it.

**Tests.** `TestFullDepotPastTheDeferralLimitWaitsForSpace`, `TestFullHubPastTheDeferralLimitGetsEveryEditLater` and `TestUnlistedDeferralsOfAClientArriveAfterARestart`, with a limit of 20.

**A tester model** freed space on a depot with 140,100 waiting orders, once across a kill, after further edits, deletions and moves. It equalled the hub when it first reported `caught_up`. Beside a full peer with 140,001, `w=2` gave 202, and neither hub reported `caught_up` early.
