# Bug 756: overruling a correction also defeats a holder's move

A hub overrules a depot's correction by issuing the current assignment again under a higher number. A move that a holder has based on the former number then continues nothing,
and becomes a listed conflict. No edit is lost.

**Fixed** with [bug 966](bug-966-overruled-corrections.md): the hub keeps the number, and records the correction as overruled. `TestHoldersMoveHoldsBesideAnOverruledCorrection` shows it.

Renumbering the holder's move was not built. It covers a tablet's request, but not a move that another hub has made final meanwhile.
