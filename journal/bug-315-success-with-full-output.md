# Bug 315: commands exited with 0 when standard output was full

**Found by** a tester model, as a lead. `coppice get` and `coppice conflicts` with `> /dev/full` printed no error and exited with 0, so a script took an empty file for the result.
`tree`, `status`, `version` and `--help` did the same, and `--version` exited with 2.

**Cause.** Text output ignored the results of `fmt.Fprint` and of the table writer. `--json`, `export` and `credential issue` checked theirs.

**Fix.** `cli.Main` gives every command a standard output that records its first error. A command that would otherwise succeed prints that error and exits with 1.

**Test.** `TestCommandsFailIfStandardOutputIsFull`, on Linux.

**Cost.** A command such as `put` exits with 1 although its write is stored, as it already did with `--json`.
Cobra now prints the answer to `coppice help` with an unknown topic to standard output instead of standard error.
