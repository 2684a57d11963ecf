/** The statements on what queries depend on: tables, columns, reference rows, views, functions and users. */
package io.bullpen.lifecycle.schema;
