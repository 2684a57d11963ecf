package io.bullpen.environment.log;

import io.bullpen.data.ByteSlice;
import java.util.Optional;

/** Relates a record to its writer after the log has forgotten that writer's transactional ID. */
public interface WriterIdParser {
    WriterIdParser NONE = (_, _) -> Optional.empty();

    /** Returns the transactional ID that wrote the record, if its contents determine one. */
    Optional<String> parseWriterId(ByteSlice key, ByteSlice value);
}
