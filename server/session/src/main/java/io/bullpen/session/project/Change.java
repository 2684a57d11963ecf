package io.bullpen.session.project;

import io.bullpen.data.QueryException;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.sql.Statement;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One difference between a {@link Project} and the catalog.
 *
 * @param declaration null for an object that the files lack
 */
public record Change(
        Action action,
        Statement.ObjectKind kind,
        String name,
        String detail,
        Operation operation,
        @Nullable Declaration declaration) {
    static final String CHANGED_DEPENDENCY = "a dependency";

    /** {@code KEEP} is a removal that is not performed. */
    public enum Action {
        CREATE,
        REPLACE,
        ALTER,
        UPDATE,
        DROP,
        KEEP
    }

    /** What removes the difference. */
    public sealed interface Operation {
        record Execute(Statement statement) implements Operation {}

        record EditRows(RowEdit edit) implements Operation {}

        record None() implements Operation {}
    }

    static Change ofKept(Statement.ObjectKind kind, String name, String reason) {
        return new Change(Action.KEEP, kind, name, reason, new Operation.None(), null);
    }

    public Optional<Statement.CreateQuery> findQuery() {
        return operation instanceof Operation.Execute(Statement.CreateQuery query)
                ? Optional.of(query)
                : Optional.empty();
    }

    public QueryException locateError(QueryException error) {
        return declaration == null ? error : declaration.locateError(error);
    }
}
