# Bug 361: a losing assignment discarded the request that followed the winning one

**Found by** simulation seed 390016481, at 1f020d5c. A tablet creates an id in `c` on a hub, and moves it to `b`. It pushes the move to a depot that has created the id in `b`.
The request did not continue the depot's creation, so the depot merged only the revision. The hub's creation then held, and `c` read the later body.

**The kind.** A request was discarded whenever it did not continue the current assignment, although that one may still lose. Scenarios show three more cases:
the tablet pulls the depot's creation before it pushes; the second creation is another hub's; and the rival is a depot's move, not a creation.

**Rule.** A request that follows an assignment which does not hold here is *dormant* until a final assignment outranks it. A tablet keeps it without acting on it, until
a server has its revision or the user sets the channels again. A server stores it as a provisional move, as it already does with a depot's overruled moves.
A depot that may not make that move forwards the push. This grants nothing: the sender could have claimed the same provisional move.

**Rejected on paper.**

- Only forwarding such a push misses the pull and the two hubs.
- A tablet that acts on a dormant request bases its next move on it, and that move then loses although its author has seen the current channels.
- A tablet that turns the request into a provisional assignment stalls if the channel is mistyped, because a server must verify each assignment.

## Bug 510: a move through an unlisted former holder lost

The seed's depot was no forwarder. A hub judged such a move with the grants that both have. If both read a former channel, those were a former holder's, so the revision
was merged without the move, and the crew kept the order. The manual says that it waits. It now does, whenever the author's own grants would change the assignments.
An author's correction still becomes a conflict, because it comes through the home depot, which may be the tablet's only route.
