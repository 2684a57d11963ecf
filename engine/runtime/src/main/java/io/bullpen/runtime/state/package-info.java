/** Building blocks of operator state: key tables, exact sums and the snapshot encoding of vectors. */
package io.bullpen.runtime.state;
