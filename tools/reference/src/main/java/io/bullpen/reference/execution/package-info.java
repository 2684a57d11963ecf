/** Runs logical plans a row at a time, with one operator for each kind of node. */
package io.bullpen.reference.execution;
