# Bug 755: a tablet made a hub overrule a depot's valid move

**Found by** reading the fix of bug 681. `overruleCorrection` assumed that no other sender would bring the provisional moves of a push. That holds only for their issuer.

- A depot serves `a` and `b`. It moves an order to `b`, uploads that, loses its uplink before the answer, and moves the order back. A tablet of `a` pulls both moves and pushes to a hub.
  The hub took the first for the tablet's own copy, and overruled the second, although nothing was concurrent.
- The older rule for the author had the same defect, beside a concurrent edit.
- Any former holder could forge such a chain. Each push raised the assignment's number by up to 1,024, which defeats the concurrent moves of the real holders. Those became listed conflicts; no edit was lost, and no body was disclosed.

**Fix.** Only a push under a depot's credential is overruled, also as a pending record. A tablet's push waits until the depot has uploaded, as the manual's admission table says.
The two scenarios `*_carries_a_depots_return.txt` fail without it.

A depot that was compromised and once held the order can still raise the number. That is bug 756.
