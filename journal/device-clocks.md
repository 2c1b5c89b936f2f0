# Devices whose clock is wrong

## Problem

A tablet whose battery ran flat in a van starts at 1970, and a private cellular network may have no time server. In d3e9d77 such a tablet refused the hub's certificate as not yet valid, so its edits never left. Reading the code for other uses of the clock found a second, quieter fault: renewal compares the token's age with the local clock, so a tablet that is more than 60 days behind never renews and is locked out after 90.

## Certificates

| Option | Result |
|---|---|
| Backdate certificates to 1970 when they are issued | Does nothing for the certificates that fleets already have, or for an operator's own authority. Not built. |
| Ignore validity periods under a private authority | A leaked key would then be good for ever. Not built. |
| Always verify at the later of the local time and the token's issue time | One hub whose clock jumps three years ahead would issue tokens that make every tablet consider every certificate expired, for good. Not built. |
| After a failed handshake, reconnect with the time moved forward | Needs a second handshake on a link that may last 5 s, and a remembered time that one bad certificate could raise for all servers. Not built. |
| **Verify at the local time; if a certificate of the chain is not valid yet, verify again at the latest time known** | Chosen. It keeps no state that outlives a wrong observation, and changes nothing for a device whose clock is right. |

The latest time known is the later of the certificate's start and the token's issue time. At first it included the `Date` of the last response. One depot whose clock was past the certificates' expiry then locked a slow tablet out of every server until its restart, because no handshake succeeded that could bring another `Date`. The whole chain must be valid at that one time. A token is renewed every 30 days, so a device at 1970 refuses a certificate that expired before its last renewal. It cannot know of a later expiry: nothing that it holds says what day it is.

The tolerance applies only under `tls.ca_file` or `Options.TLS.RootCAs`. With the system's authorities, anybody who once held a certificate for the name could use it. Through `HTTPS_PROXY` the standard library does the handshake, with no tolerance. Both cases get an error that gives the validity period and the local time.

## Renewal

The first idea was to renew whenever the local clock is before the token's issue time. It leaves a gap: a tablet 70 days behind that is offline from day 0 to day 75 sees a token that is 5 days old, while 15 days remain. The `Date` header of the upgrade response has no such gap and costs no byte, because every server already sends it. A renewal is due when either clock says so, since a depot's clock can be wrong too.

## The socket that a timed-out handshake leaked

`net/http` lets a dial outlive its request, in case a later request can use the connection, and applies `TLSHandshakeTimeout` only when it does the handshake itself. With our own TLS dialer, a server that accepted and then said nothing kept the socket open for ever. A fixed timeout would have to exceed the slowest link's handshake, while failover opens a new socket every 3 s. `Transport.CloseIdleConnections` cancels exactly the dials that no request waits for, so the client calls it after a cancelled request.
