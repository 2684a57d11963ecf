/** The implementations of {@link io.bullpen.environment.BlobStore}, which {@code --state-url} selects. */
package io.bullpen.storage;
