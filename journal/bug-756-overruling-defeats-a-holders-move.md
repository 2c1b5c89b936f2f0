# Bug 756: overruling a correction also defeats a holder's move

A hub overrules a depot's correction by issuing the current assignment again under a higher number. A move that a holder has based on the former number then continues nothing,
and becomes a listed conflict. No edit is lost.

**Open.** Neither option was built.

- **Renumber the holder's move** in `Admit` and `Pull`, if its base has the current assignment's revision and channels. That covers a tablet's request. It does not cover a move that another hub has made final meanwhile, which the repetition can outrank.
- **Keep the number,** and let the depot discard its correction once a removal covers its tree. That covers every case, but changes `Covers`, on which dropping relies.

A later review found no smaller rule. Without the repetition the depot's push stays pending (bug 681), and any higher number outranks a concurrent move.
