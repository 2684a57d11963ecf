package io.bullpen.session;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.session.project.Change;
import io.bullpen.session.project.ChangeEffect;
import io.bullpen.session.project.Project;
import io.bullpen.session.project.ProjectDiff;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * {@code APPLY}. It executes all changes on a copy of the catalog first, so a statement that would fail prevents the others.
 *
 * @param lock keeps the changes of two sessions from interleaving
 */
record ProjectCommands(WriteCommands writes, Lock lock, Consumer<String> notices) {
    Execution prepareApply(Statement.Apply statement) {
        return new Execution(ChangeEffect.buildTable(List.of()).columns(), () -> {
            lock.lockInterruptibly();
            try (StatementMemory memory = new StatementMemory()) {
                memory.reserveBytes(this, estimateParsedBytes(statement));
                return new Result.Rows(ResultCursor.of(
                        ChangeEffect.buildTable(applyFiles(statement)).rows()));
            } finally {
                lock.unlock();
            }
        });
    }

    /** Counts a token for each field of a data file. */
    private static long estimateParsedBytes(Statement.Apply statement) {
        return statement.files().entrySet().stream()
                .mapToLong(file -> Project.isSqlFile(file.getKey())
                        ? StatementMemory.estimateTokenBytes(file.getValue())
                        : StatementMemory.BYTES_PER_TOKEN
                                * file.getValue()
                                        .chars()
                                        .filter(character -> ",;|\t\r\n".indexOf(character) >= 0)
                                        .count())
                .sum();
    }

    private List<ChangeEffect> applyFiles(Statement.Apply statement) throws InterruptedException {
        List<ChangeEffect> predicted = new ArrayList<>();
        List<ChangeEffect> performed = new ArrayList<>();
        try {
            ProjectDiff diff = new ProjectDiff(
                    statement,
                    writes.getCatalog(),
                    writes.getStatus(),
                    writes.getUser(),
                    writes.createJarCheck(),
                    notices);
            WriteCommands dryRun = writes.createDryRun(statement.dryRun() ? notices : _ -> {})
                    .withExemptDependents(diff.listManagedNames());
            for (Function<Catalog, List<Change>> phase : diff.listPhases()) {
                executeChanges(dryRun, phase.apply(dryRun.getCatalog()), predicted);
            }
            if (statement.dryRun()) {
                return predicted;
            }
            executeChanges(
                    writes.withExemptDependents(diff.listManagedNames()),
                    predicted.stream().map(ChangeEffect::change).toList(),
                    performed);
            return performed;
        } catch (QueryException error) {
            throw createError(error.getState(), String.valueOf(error.getMessage()), performed);
        } catch (InterruptedException interruption) {
            if (performed.isEmpty()) {
                throw interruption;
            }
            throw createError(SqlState.STATEMENT_COMPLETION_UNKNOWN, "APPLY was canceled", performed);
        }
    }

    private static QueryException createError(SqlState state, String message, List<ChangeEffect> performed) {
        long changeCount = performed.stream()
                .filter(effect -> effect.change().action() != Change.Action.KEEP)
                .count();
        return new QueryException(state, "%s (completed changes: %d)".formatted(message, changeCount));
    }

    private static void executeChanges(WriteCommands target, List<Change> changes, List<ChangeEffect> effects)
            throws InterruptedException {
        for (int index = 0; index < changes.size(); ) {
            Catalog before = target.getCatalog();
            try {
                int end = index + executeBatch(target, changes.subList(index, changes.size()));
                for (; index < end; index++) {
                    effects.add(ChangeEffect.describeChange(changes.get(index), before, target.getCatalog()));
                }
            } catch (QueryException error) {
                throw changes.get(index).locateError(error);
            }
        }
    }

    /** Executes one or more of the first {@code changes}, and returns their count. */
    private static int executeBatch(WriteCommands target, List<Change> changes) throws InterruptedException {
        Change first = changes.getFirst();
        switch (first.operation()) {
            case Change.Operation.Execute(Statement.CreateQuery _) -> {
                return target.createQueries(changes.stream()
                        .map(Change::findQuery)
                        .takeWhile(Optional::isPresent)
                        .map(Optional::get)
                        .toList());
            }
            case Change.Operation.Execute(Statement.CreateTable create) -> target.createTable(create);
            case Change.Operation.Execute(Statement.AddColumn add) -> target.addColumn(add);
            case Change.Operation.Execute(Statement.SetTableOptions set) -> target.setTableOptions(set);
            case Change.Operation.Execute(Statement.CreateDefinition create) -> target.createDefinition(create);
            case Change.Operation.Execute(Statement.CreateIndex create) -> target.createIndex(create);
            case Change.Operation.Execute(Statement drop) -> target.dropObject((Statement.Drop) drop);
            case Change.Operation.EditRows(RowEdit edit) -> target.editRows(first.name(), _ -> edit);
            case Change.Operation.None _ -> {}
        }
        return 1;
    }
}
