# Bug 804: a password took a second line, and a certificate no byte order mark

**Found by** a tester model, with `reports/password_file_with_blank_line_misread.py` and `reports/certificate_with_byte_order_mark_refused.py`.

**How it showed.** A line of spaces became part of a password, so its user got 401. A certificate or key that Windows tools had saved stopped the server.

**Cause.** Only line breaks at the very end were removed. The certificate, the key, a policy and a provider's authority did not go through the reader of the other text files.

**Fix.** `config.ParseSecret` takes the only line that is not blank, and refuses several, for `user set` and for every file with a secret. `user set` also refuses piped white space around a password,
which `echo` on Windows adds. The other files use `config.ReadTextFile`.

**Cost.** A secret of several lines is refused. A file of the node keeps its spaces, because refusing them would stop a server that works.

**Test.** `TestNewPasswordIsOneLine`, `TestReadSecretFileTakesOneLine`, `TestCertificateFilesMayHaveAByteOrderMark`.
