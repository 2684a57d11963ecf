/** A partitioned, transactional log, reduced to the operations that the engine needs. */
package io.bullpen.environment.log;
