# N171: After a renewal of the certificate, a node of a secured local cluster cannot restart

- State: open
- Test: expected failure `BrokerLoginTest.trustsARunningBrokerAfterARenewalOfTheCertificate`
- Found by: the independent test of the operator's tools

**Symptom.** After `node.crt` is replaced by one with the same key, a coordinator of `cluster start --credentials` exits at its restart with `SSL handshake failed`.
Only `cluster stop` and a new start repair that. No data is lost. It is a regression of [L11](L11-open-bundled-broker.md).

**Cause.** `BrokerLogin` makes Kafka's clients trust exactly the first certificate of `node.crt`, not its key, and the running brokers present the old one.

**No fix was built.**

| option | finding, by reading |
| --- | --- |
| The brokers present a self-signed certificate of the same key | Other clients could no longer verify them with `ca.crt` |
| Also trust the previous certificate | Running nodes would still refuse a broker that restarts with the new one |
| Give Kafka's clients and brokers the `PinnedKeyTrustManager` | The likely fix. It needs a security provider in every process, and other settings than the `broker-login.properties` that stock clients read |
