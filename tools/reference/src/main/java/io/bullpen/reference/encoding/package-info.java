/** Record values and keys, read and written with Jackson and the Avro library. */
package io.bullpen.reference.encoding;
