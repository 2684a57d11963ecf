/** Compresses blocks of similar records to LZ4's block format. */
package io.bullpen.data.lz4;
