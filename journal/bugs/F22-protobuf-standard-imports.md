# F22: A google.type.Money field is read as NULLs

- State: fixed
- Test: `ProtobufInputTest.readsStandardTypesWhoseFilesTheRegistryOmits`
- Found by: the independent test of problems reported against similar systems

Confluent's serializers do not register imports from `google/type`, `google/protobuf` and `confluent`. `DescriptorSets` let the library replace each
missing type with a placeholder without fields, and a column without a field is NULL.

The schema is now linked against Google's own descriptors, from `proto-google-common-protos`. A column that reads a type which is still undefined
rejects the record. It does so even if the field seems absent, because the type may be an enum, which has another wire type.

A record that 0.2.0 may have classified must keep its outcome, or a replay could lose it between the results and the side outputs. So the first
coordinator records the end offsets of each table with a writer schema, as it does after 0.1.0, and the records below them keep the *lenient* rules
in the engine and in the reference (`LenientInputTest`). That includes the records that arrive while the cluster is stopped.

Cost: a 2.9 MB library, and one stored component. The script passes.
