/** SQL types, column vectors, exact arithmetic and byte buffers. */
package io.bullpen.data;
