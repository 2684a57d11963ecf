/**
 * The library of scalar functions. Each has one {@link io.bullpen.functions.FunctionDefinition}, which three layers read:
 *
 * <pre>
 * names, parameters, result type --> the binder
 * failure condition              --> the planner
 * kernel                         --> the runtime
 * </pre>
 *
 * The reference executor implements each function again, and must not use this package.
 */
package io.bullpen.functions;
