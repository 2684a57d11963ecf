/** The SQL client, on the PostgreSQL JDBC driver. */
package io.bullpen.cli.client;
