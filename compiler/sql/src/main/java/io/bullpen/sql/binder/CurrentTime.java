package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Literal;
import java.time.Instant;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** {@code NOW()} and its synonyms, which are constants in a SELECT that runs once. */
final class CurrentTime {
    private static final SqlType TIME_TYPE = SqlType.ofTimestamp(6);

    private CurrentTime() {}

    /** Returns null unless {@code node} is such a function. A column of {@code scope} with the same name prevails. */
    static @Nullable Literal tryBind(SqlNode node, NameScope scope, Instant statementTime) {
        String name = switch (node) {
            case SqlCall call
            when call.operandCount() == 0 -> call.getOperator().getName() + "()";
            case SqlIdentifier identifier when identifier.isSimple() -> identifier.getSimple();
            default -> "";
        };
        SqlType type = switch (name) {
            case "now()", "statement_timestamp()", "current_timestamp", "localtimestamp" -> TIME_TYPE;
            case "current_date" -> SqlType.DATE;
            default -> null;
        };
        if (type == null
                || (node instanceof SqlIdentifier column
                        && !scope.findFields(column).isEmpty())) {
            return null;
        }
        long epochNanos = Instant.EPOCH.until(statementTime).toNanos();
        return Literal.of(epochNanos - Math.floorMod(epochNanos, type.getResolutionNanos()), type);
    }
}
