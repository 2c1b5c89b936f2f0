# Company sign-in, and counts

## Sign-in

**Library.** `coreos/go-oidc` does discovery and verification, and `go-jose` reads keys. Its `RemoteKeySet` fetches on each server, which a depot that is cut off cannot do.
Its `StaticKeySet` takes the keys that a hub has published as a statement. `golang-jwt` with `keyfunc` would have left discovery and the issuer and audience rules to us.

**Two records per provider.** Hubs write keys by themselves. In one record with the settings, such a write would conflict with an admin's change on the other hub, and could win.

**A provider's token is tried second.** Only a token that fails as one of ours, and has an `iss`, takes this path, so a tablet's request does no further work. Ours never have that claim;
a link also uses it to tell that it cannot renew the token.

**Names have a colon,** which no credential or password user may have. A provider therefore cannot take over a tablet's local documents or pending records by choosing a `sub`.

**Left out:** a browser login for the console, admins, and former grants. The last needs a replicated record per user, written at each login.

## Counts

Index keys are collation keys, which cannot be decoded, so a count can neither evaluate a selector nor name a group from an entry alone.

| Option | Why not |
|---|---|
| Maintained counters per key, as in CouchDB's reduce | A write on the catch-up's path for each index, and no answer within grants, since a document has several channels |
| Values stored in each entry | A new index format, and larger entries for every query |
| Exact intervals only | `$in` matches arrays by their elements, and long keys are truncated, so intervals are only a superset |

Chosen: entries with equal leading keys form a run. The count reads the first document of a run, and applies its verdict to the rest. That is exact for operators that
compare by collation; `$regex`, for example, tells apart strings with equal keys, and falls back to reading documents. An entry holds its channels, so grants cost no read.

One hub process on 8 shared cores, 300,000 orders of 600 B, 90,217 open in 100 crews, with an index on both fields, three requests each: the count took 22 to 40 ms and read 100 documents;
fetching the rows with `_find` took 0.86 to 1.24 s. One crew's credential counted its own in 26 to 33 ms.
