/** Classifies the records of a stream, and puts the accepted ones in event order. */
package io.bullpen.reference.source;
