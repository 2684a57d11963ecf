package io.bullpen.session.project;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.Statement;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Binds declared views, functions and queries in the order of their dependencies. Only the binder can tell a use of a
 * name from a column or an alias with that name, so each pass tries all that remain.
 */
final class ProjectBinder {
    private final Collection<Table> tables;
    private final Map<String, Definition> definitions;
    private final Consumer<String> relationCheck;
    private final Consumer<String> jarCheck;
    private final Map<String, LogicalPlan> plans = new LinkedHashMap<>();

    /** {@code others} are the definitions that the declarations can use besides each other. */
    ProjectBinder(
            Map<String, Declaration> declarations,
            Collection<Table> tables,
            Map<String, Definition> others,
            Consumer<String> relationCheck,
            Consumer<String> jarCheck) {
        this.jarCheck = jarCheck;
        this.relationCheck = relationCheck;
        this.tables = tables;
        definitions = new LinkedHashMap<>(others);
        Map<String, Declaration> remaining = new LinkedHashMap<>(declarations);
        while (!remaining.isEmpty()) {
            Map<String, QueryException> errors = new LinkedHashMap<>();
            remaining.forEach((name, declaration) -> {
                try {
                    definitions.put(name, bindStatement(declaration.statement()));
                } catch (QueryException error) {
                    errors.put(name, error);
                }
            });
            if (!remaining.keySet().retainAll(errors.keySet())) {
                throw selectCause(remaining, errors);
            }
        }
    }

    /** Returns all definitions, of which each declared one follows those that it uses. */
    Collection<Definition> listDefinitions() {
        return definitions.values();
    }

    Map<String, LogicalPlan> getPlans() {
        return plans;
    }

    private Definition bindStatement(Statement statement) {
        return switch (statement) {
            case Statement.CreateView view ->
                QueryTranslator.translateView(view, "", tables, definitions, relationCheck);
            case Statement.CreateFunction function ->
                QueryTranslator.translateFunction(function, "", definitions, jarCheck);
            case Statement.CreateQuery query -> {
                LogicalPlan plan = QueryTranslator.translateQuery(query.query(), tables, definitions, relationCheck);
                plans.put(query.name(), plan);
                yield new Definition.View(query.name(), "", query.query().text(), plan.columns());
            }
            default -> throw new IllegalArgumentException("not a definition: " + statement);
        };
    }

    /** Returns the first error that is not about another failed declaration. If there is none, they form a cycle. */
    private static QueryException selectCause(Map<String, Declaration> failed, Map<String, QueryException> errors) {
        Pattern consequence = Pattern.compile(failed.keySet().stream()
                .map(Pattern::quote)
                .collect(Collectors.joining("|", "(?i)(table|function) \"?(", ")\"? does not exist")));
        for (var entry : errors.entrySet()) {
            if (!consequence
                    .matcher(String.valueOf(entry.getValue().getMessage()))
                    .lookingAt()) {
                return Objects.requireNonNull(failed.get(entry.getKey())).locateError(entry.getValue());
            }
        }
        return failed.values()
                .iterator()
                .next()
                .locateError(new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "the dependencies of %s form a cycle; remove the recursion".formatted(failed.keySet())));
    }
}
