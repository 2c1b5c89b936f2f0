# Bug 58: the console's resolution returned an order to its former crew

**Found by** the tester model of the console, in Chromium.

**Symptom.** Keeping the former crew's offline edit, or Keep the edit after a deletion, moved the order back to that crew. The page never named the holder.

**Cause.** A resolution assigns the channels of its body, and the console did not read the current `channels` of `_tree`.

**Fix.** The tree names the holder. A body with other channels is sent only after the operator has chosen between moving the order and leaving it, which is the default. A body without `channels` gets the current ones.

**Tests.** `TestConsoleResolution`: the three cases about the holder.

**Cost.** One more click for such a resolution.
