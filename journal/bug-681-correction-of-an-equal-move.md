# Bug 681: a depot's correction stayed in the quarantine beside an equal move

A depot moved an order away and back while a tablet made the first of those moves on a hub. The correction then continued the hub's assignment, of which the depot was not the author.
The hub neither issued nor overruled it, so the push waited until a later move. `TestPromisesUnderFaults` found that without the race detector, as a refusal of 70 s.

The hub now overrules such a correction too, if the push has the depot's own copy of the current move. The correction becomes a listed conflict, and the channels do not change.
Accepting it instead would let a former holder undo another's move. A second model found bugs 755 and 756 in this rule.
