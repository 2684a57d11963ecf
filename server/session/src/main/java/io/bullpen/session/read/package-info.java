/** Cursors over topics: subscriptions, committed results and previews. None of them involves a worker. */
package io.bullpen.session.read;
