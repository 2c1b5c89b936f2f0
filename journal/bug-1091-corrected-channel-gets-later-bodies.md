# Bug 1091: the crew of a corrected move gets the later bodies

**Found by** a tester model, in an exemption of the routing model's secrecy check, and shown with `overruled_correction_leak.py`. It also occurs at f43f6a5e.

**How it shows.** A cut-off depot moves 40 orders from `crew-1` to the unserved `crew-3`, and corrects that to `crew-2`, whose tablet edits them. A tablet of `crew-1` uploads edits to the hub.
When the depot returns over a slow link, `crew-3` gets all 40 with the bodies of `crew-2`, and `crew-2` loses them. Without the edits of `crew-1`, the corrections hold.

**Cause.** The hub issues the first move, and then judges the second as a correction. That needs every edit, so it is overruled. The outcome is a race: the correction holds if the depot pulls the other edit before it pushes.

**Open.** No fix was tried. A hub that gets both moves in one push could accept the second, because the depot held the order until that push.
That does not cover a first move that the hub already has. Its crew then holds the order, as after a concurrent move.

**Test.** `TestHubDoesNotAssignLaterBodiesToACorrectedChannel` is expected to fail.
