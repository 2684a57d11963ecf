/** The messages between nodes, and their encoding. */
package io.bullpen.cluster.protocol;
