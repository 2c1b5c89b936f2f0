# Bug 75: a hub refused an allowed edit for good

**Found by** the tester model of mixed fleets.

**Symptom.** `forbidden` in every sync, since the edit lacked a valid attestation.

| Trigger | Fix | Test |
|---|---|---|
| A restore loses an order that has a channel outside the tablet's write grant | Every new holder of such a document gets an attestation, not only after a reassignment | `TestRestoredHubAcceptsADocumentWithAnUngrantedChannel` |
| A depot has its token in a URL | That token registers a key, and signs | `TestTokenInAURLRegistersAnAttestationKey` |
| The channel history exceeds 48 KB | The limit is 6 MiB for the signed form | `TestAttestationHoldsForTheLongestHistory` |
| The key that signed a credential's first token is revoked | The record follows the token with which the key was last registered | `TestAttestationFollowsTheKeyOfTheRenewedToken` |
| A node returns from 0.2.0 with a second key | It falls back on the key file, which an upgrade now writes at once | `TestRefusedAttestationKeyGivesWayToTheKeyFile` |

**Cost.** One signature, and its bytes on the wire and the tablet's disk, for each such document in a first download.

**Left.** While a node runs 0.2.0 on an empty directory, its second key is refused, and so are its handovers through a foreign depot, until it reaches a hub or gets a new credential.
Only that binary could do better: to a hub its request is that of a copied token, which must not register a key. The tester model of the credential fixes confirmed that.
`TestTabletHandsOverThroughAForeignDepotAfterARollback` is expected to fail.
