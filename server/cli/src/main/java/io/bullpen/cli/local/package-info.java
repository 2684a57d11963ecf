/**
 * Runs a cluster as processes on this machine. Its data directory holds:
 *
 * <pre>
 * cluster.json          the topology
 * cluster.lock          held while nodes start or stop
 * worker-1/node.log     a node's output
 * worker-1/process      its process ID and a token from its command line
 * worker-1/ready        created by the node once it serves
 * worker-1/data/        its data
 * </pre>
 */
package io.bullpen.cli.local;
