# Bug 1283: a hub stores its peer's photos far more slowly than that accepts them

**Found** by a tester model as a lead, and confirmed by a developer model.

**How it showed.** One hub accepted 4,000 orders with a photo of 20 KB at 450 a second, from 16 clients. Its peer caught up at 100 a second.

**Cause.** The receiver's event loop committed each file itself, with three fsyncs in sequence. 15 of 20 stack samples were there.

**Fix.** Between hubs, a commit runs in the background, as it did with a bucket. The window of fetches bounds them. The peer then stored 358 a second beside 457 accepted: one run each,
side by side on a loaded machine. Other sessions are unchanged. A hub has thousands of them, and background commits would multiply their file descriptors.

**Left.** Each such document is still merged by itself, and the window is 8 photos for each round trip and size class. Between distant hubs that is the limit: 100 a second at 80 ms, by calculation.

**Test.** `TestHubOverlapsTheFsyncsOfItsPeersAttachments`.

**A tester model** killed, disconnected, paused and filled the receiving hub during a catch-up of 900 orders with photos, some of them shared or replaced meanwhile. It ended with every photo, and `check` found nothing.
