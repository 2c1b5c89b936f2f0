# Bug 833: a pending record outlasts the change of a stolen password

**Found** by reading: the hubs judge a record by its sender's present grants, which a new password does not change.

**Open.** Keeping such records in the quarantine was built and undone. An existing test requires a user's honest edits to survive a change of the password, and a record does not tell the two apart.
