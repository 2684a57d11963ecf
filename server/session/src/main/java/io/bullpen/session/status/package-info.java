/** Views of the catalog and the workers' reports, as plain data that any front end can render. */
package io.bullpen.session.status;
