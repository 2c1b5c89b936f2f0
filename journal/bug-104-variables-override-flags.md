# Bug 104: `COPPICE_URL` and `COPPICE_TOKEN` overrode flags

**Found.** The tester model of the operator's tools. `sync --config depot.toml` synced the hub, and `export --admin-password-file` wrote only the token's
channels.

**Cause.** Each variable was compared only with its own flag.

**Fix.** `--config` and `--data` override the URL, and `--admin-user` and `--admin-password-file` the token.

**Tests.** `TestFlagsOverrideVariables`.

**Cost.** A script that combines `COPPICE_URL` with `--config` must pass `--url`.
