# L11a: `--kafka-config` loses the broker login of a secured local cluster

- State: fixed
- Test: `SecuredClusterTest.securesBundledBrokerAndRestrictsTables`
- Found by: a lead of the earlier tests

The file of a client command replaced `broker-login.properties`, so the command could not connect. The login is now added to that file's properties, as it is for the nodes.
