/** The load of {@code scripts/measure-serving subscribers}. */
package io.bullpen.benchmark.subscribers;
