# Bug 902: the console asked for a choice between truncated values

**Found by** a tester model in Chromium (find 3 of the console's findings).

**Symptom.** Two arrays that differed at their ends looked identical in the question.

**Cause.** Values were cut at 300 characters. The proposed merge cut them at 2,000, and the comparison ended after 3,000 rows.

**Fix.** A question compares long values side by side. The proposed merge shows whole values, and a button continues the comparison.

**Cost.** None measured.

**Test.** "a question shows long values in full, and a comparison every line" in `console_resolution.test.js`.
