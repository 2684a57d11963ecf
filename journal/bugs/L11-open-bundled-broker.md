# L11: A local cluster with credentials leaves its broker open

- State: fixed
- Test: `SecuredClusterTest.securesBundledBrokerAndRestrictsTables`, `SecuredClusterTest.refusesOpenBrokerListenerInProperties`, `SecuredClientTest.storesVerifierThatTheClientHasComputed`, `QueuedAuthorizationTest`
- Found by: the independent test of security, by reading

**The bundled broker** ignored `--credentials`, so any local user could write to the catalog. Both of its listeners now need TLS and a password
that is derived from the nodes' key. Mutual TLS was not used, because Kafka's trust store would admit every certificate of an operator's own authority.
The brokers' files were readable by all users too, and the nodes' directories are now private. The cost is TLS on all Kafka traffic of such a
cluster, which was not measured, and its Kafka clients need a login. Three brokers with data of 0.2.0 restarted with these settings, kept their users, and
refused a client without the login.

**Listeners.** The loopback check read only `--host`. It now also reads the listeners that Kafka derives from all properties, which
covers a `listener.name.*.ssl.client.auth` that turns authentication off.

**A hashed password** became the literal password. A SCRAM verifier is now stored as it is, with a random suffix, because sessions recognize a
recreated user by a different text. An MD5 hash or a malformed verifier is refused.

**A demoted administrator's queued change** is fixed with F44.
