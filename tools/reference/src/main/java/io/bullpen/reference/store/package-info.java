/** Blocking reads of committed records, from a log or from memory. */
package io.bullpen.reference.store;
