/** Name resolution against the catalog. */
package io.bullpen.session.lookup;
