# Bug 803: a command could not verify the server on its own machine

**Found by** a tester model, with `usage/data_flag_fails_on_tls_node.py` and `usage/config_flag_fails_with_own_certificate.py`.

**How it showed.** `--data` failed on every node with TLS, and `--config` if the certificate named only the public host.

**Cause.** The command verified a local address against an authority and names that it may not know.

**Fix.** The server publishes its certificate in the data directory, also after SIGHUP. A command that takes the URL from there accepts exactly that certificate. Without the file, as on a full disk, it verifies as before.

**Option not taken.** Skipping the verification would send the admin password to whoever has that port, if a container shares the directory but not the network.

**Test.** `TestSIGHUPReloadsCertificates`, `TestOnlyThePublishedCertificateIsAccepted`.
