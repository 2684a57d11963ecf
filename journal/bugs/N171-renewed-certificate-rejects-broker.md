# N171: After a renewal of the certificate, a node of a secured local cluster cannot restart

- State: fixed
- Test: `BrokerLoginTest.trustsARunningBrokerAfterARenewalOfTheCertificate`, `refusesABrokerWithAnotherKey`
- Found by: the independent test of the operator's tools

**Symptom.** After `node.crt` was replaced by one with the same key, a coordinator of `cluster start --credentials` exited at its restart with `SSL handshake failed`.
Only `cluster stop` and a new start repaired that. No data was lost. It was a regression of [L11](L11-open-bundled-broker.md).

**Cause.** `BrokerLogin` made Kafka's clients trust exactly the first certificate of `node.crt`, not its key, and the running brokers presented the old one.

**Fix.** The brokers no longer present `node.crt`. `BrokerLogin` derives the key of a certificate authority from `node.key`, as it derives the password.
Each broker issues itself a certificate from it, and clients trust only that authority. As before, only a holder of `node.key` is trusted.

**Cost.** Clients that cannot read `broker-login.properties` verify the brokers with `<data-dir>/broker-ca.crt`, not with `ca.crt`. No release had secured brokers.

| rejected option | reason, by reading |
| --- | --- |
| Also trust the previous certificate | Running nodes would still refuse a broker that restarts with the new one |
| Give Kafka's clients and brokers the `PinnedKeyTrustManager` | Stock clients cannot use it, so they would still fail after a renewal |
