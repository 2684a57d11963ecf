# L11b: A `node.key` that does not match `node.crt` is accepted

- State: fixed
- Test: `CredentialsTest.refusesTheKeyOfAnotherCertificate`
- Found by: a lead of the earlier tests

A key store does not check the pair. `Credentials.readDirectory` now compares the moduli of an RSA pair, and otherwise verifies a signature.
