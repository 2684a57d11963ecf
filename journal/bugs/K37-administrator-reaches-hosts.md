# K37: An administrator can make nodes read their files, and logins are not throttled

- State: fixed
- Test: `SecuredClusterTest.securesBundledBrokerAndRestrictsTables`, `TableAccessTest`, `SecuredClientTest.delaysLoginsAfterRepeatedFailures`, `LoginThrottleTest`, `TransportFuzzTest.allocatesFrameAsItsBytesArrive`
- Found by: the developers, by reading

**Table options.** A node resolved any `${file:...}` or `${env:...}`, and sent the value to any address that a table named. Options could also name classes and a
Kerberos command. A node with credentials now allows only what `--table-access` lists, by default nothing. It checks each use, so the rule covers stored tables, which
stall after an upgrade until they are listed. Without credentials every local user is an administrator, and nothing changes. `verify`, `audit` and `reference` are not restricted.

**Logins.** Failures take tokens from a bucket for their address and user, and from one for their address. The delay applies to right passwords too, or a client could
disconnect at the first sign of a delay. There is no bucket for a user alone, with which any host could lock out the administrator. A standby forwards the client's address with a signature.
The cost is that a client which keeps failing in parallel locks out its user on the same host.

**Frames.** The array of a frame starts at 1 MiB and grows eightfold as bytes arrive. A larger frame is copied up to three times.
