# Bug 796: one row from a hub makes a depot repeat its whole feed

**Found** by a tester model, as a cost of the fix of bug 931. A hub gives every foreign part without a translation a rewind to 0, also a depot's.

**Open; no code was tried.** A token does not tell a depot's part from that of a peer whose translation a restart has lost. Omitting both rewinds would bring bug 931 back for that peer.
