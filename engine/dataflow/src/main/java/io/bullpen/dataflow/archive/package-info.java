/**
 * Keeps source records that wait for the watermark beyond the retention of their topic. The copies have the offsets and
 * bytes of the originals, so a replay cannot tell them apart.
 *
 * <pre>
 *  source topic --> ArchiveWriter (leader, before they expire) --> archive topic
 *       |                                                              | only offsets that retention has removed
 *       '------------------> FallbackReader (task) <-------------------'
 * </pre>
 */
package io.bullpen.dataflow.archive;
