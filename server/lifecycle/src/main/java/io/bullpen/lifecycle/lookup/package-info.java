/** Name resolution against the catalog. */
package io.bullpen.lifecycle.lookup;
