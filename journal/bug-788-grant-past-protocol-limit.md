# Bug 788: a credential with over 16,384 channels is issued, and never syncs

**Found by** a tester model, with `grant_past_protocol_limit_never_syncs.py`.

**How it shows.** Every session ends with "malformed sync message".

**Cause.** Only the decoder enforces `protocol.MaxChannels`. Grants and links are not checked against it.

**Open; no code was tried.**

**Test.** `TestGrantPastTheProtocolLimitIsRefusedOrSyncs` is expected to fail.
