/** Reads the topics that change reference tables. */
package io.bullpen.lifecycle.feed;
