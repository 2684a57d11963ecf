/** The values that tasks exchange with each other, with their worker and with the coordinator. */
package io.bullpen.dataflow.protocol;
