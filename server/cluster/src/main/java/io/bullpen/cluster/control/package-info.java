/** How statements and the leader's duties observe the cluster and change its catalog. */
package io.bullpen.cluster.control;
