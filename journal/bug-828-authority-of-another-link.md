# Bug 828: a link verified its server with another link's authority

**Found by** a tester model: `link_uses_another_links_authority.py`.

**Symptom.** Two links to one address with different authorities each used either, at random. One sent its token to a server that did not chain to its authority.

**Cause.** The client looked an authority up by the server's address, in a map.

**Fix.** Every connection of a link names the link in its context, and gets only that link's authority, or the node's. A request without a link, such as `_replicate`, takes the first link that names the server.

**Cost.** A link without an authority no longer borrows that of another.

**Test.** `TestEachLinkVerifiesItsServerWithItsOwnAuthority`.
