# The manual

**Problem.** The README, `CONTRIBUTING.md` and `docs/` had grown to 30,000 words (`wc -w`), because each fix added its exception to every page that it touched.
Recovery was explained on four pages, and the limits of the fault model on three. `performance.md` had 3,157 words, mostly on earlier versions.
Attestations and removals had rules, but no example from which to understand why they exist.

**Choice.** A page keeps what a user can observe or must do, and the reason for a design. The result has 20,600 words.

| Content | Where it went |
|---|---|
| Backups, old and empty disks, 503s, lost revocations, damage | `recovery.md` |
| What the guarantees exclude | `limits.md`, beside the input limits |
| Past runs, targets and misses | [performance-history.md](performance-history.md) |
| The table of key kinds, the frame layout, the list of capabilities | Links to `layout/kinds.go` and `internal/protocol`. |
| Flags and one-line descriptions of commands | `--help` |
| Timers and thresholds that change no answer, such as tail probes and retry intervals | The constants and their comments; the reasons are in this journal |
| The rules of readiness for unusual topologies | The scenarios in `internal/node/readiness/testdata` |

The reference pages shrank least: `http-api.md`, the JSON output of commands and the metrics are contracts, so every endpoint, member and name stays.

**Checking.** Every name in backticks was searched for in the code, and most figures were compared with the constants. The commands that set up a fleet and manage
credentials were run, and the metrics compared with a running hub's. Two figures had already become stale: range digests start at 512 documents, not 8,192,
and a compaction pauses for up to 31 times its work, not 15. That is the argument for keeping tuning constants out of the pages.
