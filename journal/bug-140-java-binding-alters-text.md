# Bug 140: the Java binding alters cut text, and `WaitUntilReady` succeeded after `Close`

**Found by** the tester model of clients and connectors.

**Symptom.** A string that ends inside a surrogate pair is stored with U+FFFD. `WaitUntilReady` returned nil on a closed database.

**Fix.** `WaitUntilReady` returns `ErrClosed`; see `TestWaitUntilReadyFailsAfterClose`.

**The surrogate.** gobind replaces it in C before Go sees the string, so it equals one in which the user wrote U+FFFD.

| Option | Failure |
|---|---|
| Refuse U+FFFD | Refuses valid documents |
| A Java layer in front of the generated classes | Repeats the whole API, and `gomobile bind` does not package it |
| **Wrap gobind's conversion with the linker's `--wrap`** | Depends on the name of one C function, which the test would show to have changed |

The wrapper turns each replaced surrogate into invalid UTF-8, which the Go API refuses with `invalid`. Its test showed that a field name of an index was not checked; it is now.
Test: `TestJavaBindingRefusesAnUnpairedSurrogate`, on the JDK for Linux. Like the rest of the binding, it has not been linked with the Android NDK.

**Cost.** One more pass over each string from Java.
