/**
 * The single-node reference, which defines the output of a query. It shares the logical plan and the catalog with the
 * engine, and deliberately nothing else: it has its own decoders, arithmetic, operators and encoders, all written to be
 * checked by reading.
 *
 * <pre>
 * log --> source --> execution --> encoding --> verification <-- log
 * </pre>
 */
package io.bullpen.reference;
