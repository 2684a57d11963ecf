package io.bullpen.session;

import io.bullpen.sql.InferredParameter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A point lookup in an index, which is executed without parsing or planning. No call blocks. */
public interface PreparedLookup {
    /** Is {@link SqlSession#inferParameters}. */
    List<InferredParameter> inferParameters();

    /** Returns the execution with the SQL {@code literals} as its parameters, or null if the statement must be planned for them. */
    @Nullable
    Execution bindLiterals(List<String> literals);
}
