/** The framing and the REST API of Confluent's Schema Registry, which formats with schemas share. */
package io.bullpen.formats.confluent;
