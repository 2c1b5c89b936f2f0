# Bug 788: a credential with over 16,384 channels is issued, and never syncs

**Found by** a tester model, with `grant_past_protocol_limit_never_syncs.py`.

**How it shows.** Every session ends with "malformed sync message".

**Cause.** Only the decoder enforces `protocol.MaxChannels`. Grants and links are not checked against it.

**Fix.** The read grant of a credential, user or group, a link and a native `_replicate` are refused past the limit. Several groups can still exceed it together,
so a server also refuses such a session, with a reason that names the limit. A link with fewer channels syncs then. Write grants are never sent, and have no such limit.

**Tests.** `TestGrantPastTheProtocolLimitIsRefusedOrSyncs` and `TestSessionPastTheChannelLimitIsRefusedWithThatLimit`.
