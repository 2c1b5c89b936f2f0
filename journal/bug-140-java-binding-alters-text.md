# Bug 140: the Java binding alters cut text, and `WaitUntilReady` succeeded after `Close`

**Found by** the tester of clients and connectors.

**Symptom.** A string that ends inside a surrogate pair is stored with U+FFFD. `WaitUntilReady` returned nil on a closed database.

**Fix.** `WaitUntilReady` returns `ErrClosed`; see `TestWaitUntilReadyFailsAfterClose`.

**Left.** gobind replaces the surrogate before Go sees the string, so it equals one in which the user wrote U+FFFD. Refusing that character would refuse valid documents.
A fix needs a Java layer in front of the generated classes. `TestJavaBindingRefusesAnUnpairedSurrogate` is expected to fail.
