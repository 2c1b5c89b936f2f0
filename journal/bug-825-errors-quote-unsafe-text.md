# Bug 825: errors quoted a password and control characters

**Found by** a tester model: `replicate_error_quotes_password.py` and `resolve_prints_terminal_escape.py`.

**Symptom.** The 400 of `_replicate` for a URL without a scheme had its password twice. `coppice resolve` wrote the escape sequences of a device's revision id to the terminal.

**Cause.** A text without `://` counted as a database name, which errors quote. The command line printed a server's reason as it came.

**Fix.** A text with `:` or `@` is a URL, whose errors omit it. Every command's error has its control characters escaped, in the one function that prints it.
A token that is given in place of its file is not quoted either.

**Tests.** `TestReplicationErrorOmitsThePasswordOfAMalformedURL`, `TestErrorHasNoControlCharacters`, `TestErrorOmitsATokenInPlaceOfItsFile`.
