/** The least that one core needs for the operations of which the engine's stages consist. No engine code is involved. */
package io.bullpen.limits;
