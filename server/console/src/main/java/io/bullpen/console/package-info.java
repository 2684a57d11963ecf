/**
 * A coordinator's HTTP server: the web console, health checks and Prometheus metrics.
 *
 * <pre>
 * request --> RequestGuard --> /api/overview      RateHistory, sampled from the workers' heartbeats
 *                              /api/views/NAME    the lists of SHOW
 *                              /api/log-outages   ClusterStatus, for the page of a running script
 *                              /api/side-outputs  SideOutputTail, from the log
 *                              /api/script-token  ScriptTokens, so that a script runs at most once
 *                              /api/sql           SqlEndpoint, through a SqlSession
 *                              /metrics           ClusterMetrics
 *                              /                  the ES modules in the resource directory "web"
 * </pre>
 */
package io.bullpen.console;
