package io.bullpen.runtime;

/**
 * Approximate values of a numeric column. The exact value of a row, with its scale applied, differs from
 * {@code values[row]} by at most {@code relativeError * |values[row]| + absoluteError}.
 *
 * @param values NaN for a row that may be NULL or an error, or that has no estimate
 */
public record Estimates(double[] values, double relativeError, double absoluteError) {}
