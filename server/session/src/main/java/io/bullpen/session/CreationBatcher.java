package io.bullpen.session;

import io.bullpen.sql.Statement;
import java.util.List;

/**
 * Executes consecutive {@code CREATE QUERY} statements of one script together. It requires that the script's statements
 * run once each, in order, and only until one fails. A script of one statement may run any number of times.
 */
final class CreationBatcher {
    private final List<Statement> script;
    private final WriteCommands writes;
    private int unreportedCount;

    CreationBatcher(List<Statement> script, WriteCommands writes) {
        this.script = script;
        this.writes = writes;
    }

    Result createQuery(Statement.CreateQuery statement) throws InterruptedException {
        if (unreportedCount == 0) {
            // A statement includes its offset in the script, so no other is equal to it.
            unreportedCount = writes.createQueries(script.stream()
                    .skip(script.indexOf(statement))
                    .takeWhile(Statement.CreateQuery.class::isInstance)
                    .map(Statement.CreateQuery.class::cast)
                    .toList());
        }
        unreportedCount--;
        return new Result.Completion("CREATE QUERY");
    }
}
