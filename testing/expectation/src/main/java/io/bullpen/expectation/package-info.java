/** Lets the test of a known issue run in the build, which fails once the issue no longer shows. */
package io.bullpen.expectation;
