/**
 * Converts records to and from vectors, without allocation for values that fit a word.
 *
 * <pre>
 * source record --> RowDecoder --> vectors ... vectors --> RowEncoder --> EncodedRecords
 *                   a record at a time                     a column at a time
 * </pre>
 */
package io.bullpen.formats;
