/** The worker: it follows the catalog, runs the tasks that are assigned to it, and reports to the leader. */
package io.bullpen.cluster.worker;
