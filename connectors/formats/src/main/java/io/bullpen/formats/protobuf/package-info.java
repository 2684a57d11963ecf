/**
 * Protocol Buffers. The library supplies the descriptors. A {@link io.bullpen.formats.protobuf.MessageReader} reads the
 * wire format in place.
 */
package io.bullpen.formats.protobuf;
