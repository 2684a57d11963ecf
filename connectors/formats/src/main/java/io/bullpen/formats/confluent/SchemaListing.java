package io.bullpen.formats.confluent;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lists the IDs of a registry's schemas in all contexts, including those that were deleted but can still be looked up. */
final class SchemaListing {
    private static final int PAGE_SIZE = 500;
    private static final int MAX_PAGE_COUNT = 200;
    private static final int ID_MARGIN = 1 << 20;

    private final Function<String, CompletableFuture<JsonNode>> sender;
    private final SortedSet<Integer> ids = new TreeSet<>();
    private int offset;
    private int pageCount;

    /** {@code sender} returns the body of the answer to a path. */
    SchemaListing(Function<String, CompletableFuture<JsonNode>> sender) {
        this.sender = sender;
    }

    /** Returns an ID far above {@code listedIds}, which stays the same while a registry assigns further ones. */
    static int computeIdLimit(SortedSet<Integer> listedIds) {
        return Math.clamp((listedIds.last() / ID_MARGIN + 2L) * ID_MARGIN, 0, Integer.MAX_VALUE);
    }

    /** Returns no ID unless the registry gives the whole list. */
    CompletableFuture<SortedSet<Integer>> listIds() {
        return readPages(null)
                .exceptionally(_ -> false)
                .thenApply(complete -> complete ? ids : Collections.emptySortedSet());
    }

    /** Returns false if the list may be incomplete. Only an empty page ends it, because a registry can have a lower page limit. */
    private CompletableFuture<Boolean> readPages(@Nullable JsonNode previousPage) {
        return sender.apply("/schemas?deleted=true&subjectPrefix=:*:&limit=%d&offset=%d".formatted(PAGE_SIZE, offset))
                .thenCompose(page -> {
                    if (!page.isArray() || page.equals(previousPage) || ++pageCount > MAX_PAGE_COUNT) {
                        return CompletableFuture.completedFuture(false);
                    }
                    for (JsonNode schema : page) {
                        if (!schema.path("id").isInt()) {
                            return CompletableFuture.completedFuture(false);
                        }
                        ids.add(schema.path("id").asInt());
                    }
                    offset += page.size();
                    return page.isEmpty() ? CompletableFuture.completedFuture(true) : readPages(page);
                });
    }
}
