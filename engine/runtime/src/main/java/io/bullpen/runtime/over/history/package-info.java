/** What a group retains of the rows of each key, in the state store, and the cursors that find the rows which leave a frame. */
package io.bullpen.runtime.over.history;
