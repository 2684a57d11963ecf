# N230: A secured local cluster with an Ed25519 `node.key` does not start

- State: fixed
- Test: `BrokerLoginTest.givesBrokersAnEcKeyIfTheNodeKeyIsEd25519`
- Found by: the independent test of the operator's tools

**Symptom.** With a key that 0.2.0 accepted, the bundled broker exited at its start with `Invalid RSA private key`. It was a regression of [L11](L11-open-bundled-broker.md).

**Cause.** `BrokerLogin` gave the brokers `node.key`, and Kafka parses only RSA, DSA and EC keys from PEM.

**Fix.** The brokers use a P-256 key that is derived from `node.key`, as the key of their authority is ([N171](N171-renewed-certificate-rejects-broker.md)).
