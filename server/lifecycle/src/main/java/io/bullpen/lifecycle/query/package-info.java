/** The statements that create, replace, resume and drop a query. */
package io.bullpen.lifecycle.query;
