# Bug 84: lost uplink UDP stalled a sync for 50 s

**Found by** the tester model of sync.

**Symptom.** With the client's UDP packets dropped after the handshake, the upload of one document took 52 s.

**Cause.** The server waited for the end of the client's QUIC stream without a limit, while its heartbeats on TCP kept the client waiting too.

**Fix.** After the join, a server that is reading that stream and receives no packet for 3 s and four round trips closes the connection. Its error code keeps QUIC suspended on the client.

**Test.** `TestServerEndsAJoinedStreamWhoseUplinkPacketsAreLost`.

**Cost.** An outage of that length just after the join now costs a new connection.
