/** SQL files that declare tables, rows, views, functions and queries. */
package io.bullpen.session.project;
