/** Users, roles and their ceilings, and the one decision of who may read a relation: {@link io.bullpen.lifecycle.access.ReadAccess}. */
package io.bullpen.lifecycle.access;
