/** The changes of a query that no statement starts: merging, switching versions, suspension, failure and removal. */
package io.bullpen.lifecycle.supervision;
