/**
 * Converts records to and from vectors, without allocation for values that fit a word.
 *
 * <pre>
 * source record --> RowDecoder --> vectors ... vectors --> RowEncoder --> EncodedRecords
 * </pre>
 */
package io.bullpen.formats;
