/** Accounts for every source record from what is stored in the log. It needs no running node. */
package io.bullpen.reference.audit;
