"""Produces and consumes records with Confluent's client and serializers, for ConfluentClientTest.

Arguments: KAFKA REGISTRY_URL DIRECTORY, then "produce FIRST_ID END_ID [FIELD]" or "consume TOPIC FORMAT COUNT".
"""

import datetime
import decimal
import importlib
import json
import pathlib
import subprocess
import sys

from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import AdminClient, NewTopic
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroDeserializer, AvroSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufDeserializer, ProtobufSerializer
from confluent_kafka.serialization import MessageField, SerializationContext
from google.protobuf import json_format

START_TIME = datetime.datetime(2025, 2, 19, tzinfo=datetime.timezone.utc)
TOPICS = ["avro", "protobuf", "plain", "nested"]

kafka, registry_url, directory, command, *arguments = sys.argv[1:]
registry = SchemaRegistryClient(
    {
        "url": registry_url,
        "basic.auth.user.info": "feed:secret",
        "ssl.ca.location": f"{directory}/tls/ca.crt",
    }
)


def compile_proto(name, text):
    pathlib.Path(directory, name + ".proto").write_text(text)
    protoc = pathlib.Path(sys.executable).with_name("protoc")
    options = ["--python_out=.", "--include_imports", f"--descriptor_set_out={name}.desc"]
    subprocess.run([protoc, *options, name + ".proto"], cwd=directory, check=True)
    sys.path.append(directory)
    return importlib.import_module(name + "_pb2")


def produce_trades(first_id, end_id, *added_fields):
    if first_id == "0":
        admin = AdminClient({"bootstrap.servers": kafka})
        for creation in admin.create_topics([NewTopic(topic, 1) for topic in TOPICS]).values():
            creation.result()
    avro_fields = [{"name": name, "type": ["null", "string"], "default": None} for name in added_fields] + [
        {"name": "id", "type": "long"},
        {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
        {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-millis"}},
    ]
    serialize_avro = AvroSerializer(registry, json.dumps({"type": "record", "name": "Trade", "fields": avro_fields}))
    trade_type = compile_proto(
        "feed",
        """
        syntax = "proto3";
        import "google/protobuf/timestamp.proto";
        message Unused {}
        message Trade { int64 id = 1; double price = 2; google.protobuf.Timestamp ts = 3; %s }
        """
        % "".join(f"optional string {name} = 4;" for name in added_fields),
    ).Trade
    serialize_protobuf = ProtobufSerializer(trade_type, registry)

    producer = Producer({"bootstrap.servers": kafka, "enable.idempotence": True})
    for trade_id in range(int(first_id), int(end_id)):
        time = START_TIME + datetime.timedelta(milliseconds=250 * trade_id)
        trade = {"id": trade_id, "price": decimal.Decimal("12.50"), "ts": time, **dict.fromkeys(added_fields, "XNYS")}
        message = trade_type(**trade)
        batch = {"data": [{"price": price, "ts": time.timestamp()} for price in ("12.5", "13")]}
        batch["sent"] = time.strftime("%Y-%m-%dT%H:%M:%S%z")
        producer.produce("avro", serialize_avro(trade, SerializationContext("avro", MessageField.VALUE)))
        producer.produce("protobuf", serialize_protobuf(message, SerializationContext("protobuf", MessageField.VALUE)))
        producer.produce("plain", message.SerializeToString())
        producer.produce("nested", json.dumps(batch), key=str(trade_id), headers={"venue": "XNYS"})
    producer.flush()


def print_last_result(topic, record_format, count):
    consumer = Consumer({"bootstrap.servers": kafka, "group.id": topic, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    value = consumer.consume(int(count))[-1].value()
    consumer.close()
    context = SerializationContext(topic, MessageField.VALUE)
    if record_format == "avro":
        row = AvroDeserializer(registry)(value, context)
    else:
        module = compile_proto("result", registry.get_latest_version(topic + "-value").schema.schema_str)
        result_type = getattr(module, next(iter(module.DESCRIPTOR.message_types_by_name)))
        row = json_format.MessageToDict(ProtobufDeserializer(result_type)(value, context))
    print(*row.values(), sep="|")


{"produce": produce_trades, "consume": print_last_result}[command](*arguments)
