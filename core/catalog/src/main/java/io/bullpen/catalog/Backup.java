package io.bullpen.catalog;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Stored;
import java.util.List;

/**
 * What a backup holds beside the files of its checkpoints.
 *
 * @param prefix that of the cluster's topics
 * @param catalog has no generation that runs. Its checkpoints name the files of the backup.
 * @param savedStates those of the suspended queries
 */
public record Backup(
        @Stored("prefix") String prefix,
        @Stored("epochMillis") long epochMillis,
        @Stored("catalog") Catalog catalog,
        @Stored("savedStates") List<SavedState> savedStates) {
    /** The blob that is written last, so that a backup without it is incomplete. */
    public static final String KEY = "backup/catalog";

    public static Backup decodeBlob(ByteSlice blob, String url) {
        return CatalogCodec.JSON.decodeValue(StoredFormat.CATALOG.decodeBlob(KEY, blob, url), Backup.class);
    }

    public ByteSlice encodeBlob() {
        return StoredFormat.CATALOG.encodeBlob(KEY, CatalogCodec.JSON.encodeValue(this));
    }
}
