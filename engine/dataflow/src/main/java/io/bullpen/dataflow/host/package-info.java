/** What a worker provides to the parts of a task. */
package io.bullpen.dataflow.host;
