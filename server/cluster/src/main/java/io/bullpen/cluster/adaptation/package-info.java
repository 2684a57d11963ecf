/** Adapts a running plan to the readers' samples. No change here affects a result. */
package io.bullpen.cluster.adaptation;
