/** JSON records. A tree of readers mirrors the selected paths, and reads a record in one pass. */
package io.bullpen.formats.json;
