/** Loads and calls the Java functions that an administrator has added. */
package io.bullpen.usercode;
