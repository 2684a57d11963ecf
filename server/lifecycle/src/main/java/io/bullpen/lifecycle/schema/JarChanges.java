package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.JarEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.table.Definition;
import io.bullpen.usercode.JavaCode;
import io.bullpen.usercode.JavaRoutine;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/** Keeps in the catalog exactly the JARs that a function or a version of a query needs. */
final class JarChanges {
    private static final int MAX_TOTAL_CHARACTERS = 64 << 20;

    private JarChanges() {}

    /** Returns {@code change} of a definition, and the changes of JARs that follow from it. */
    static List<CatalogChange> completeChange(Catalog previous, CatalogChange change) {
        Catalog catalog = previous.apply(List.of(change));
        List<JavaRoutine> routines = catalog.listDefinitions(Definition.SqlFunction.class).stream()
                .flatMap(function -> Stream.ofNullable(function.routine()))
                .toList();
        List<CatalogChange> changes = new ArrayList<>(List.of(change));
        for (JavaRoutine routine : routines) {
            JarEntry jar = catalog.jars().get(routine.jarHash());
            List<JavaRoutine> stored = jar == null ? List.of() : jar.routines();
            if (!stored.contains(routine)) {
                changes.add(new JarEntry(
                        routine.jarHash(),
                        Base64.getEncoder().encodeToString(JavaCode.getJar(routine.jarHash())),
                        Stream.concat(stored.stream(), Stream.of(routine)).toList()));
            }
        }
        catalog.jars().values().stream()
                .filter(jar ->
                        routines.stream().noneMatch(routine -> routine.jarHash().equals(jar.hash())))
                .filter(jar -> jar.routines().stream().noneMatch(routine -> isPlanned(catalog, routine)))
                .forEach(jar -> changes.add(new CatalogChange.RemoveJar(jar.hash())));
        if (previous.apply(changes).jars().values().stream()
                        .mapToLong(jar -> jar.content().length())
                        .sum()
                > MAX_TOTAL_CHARACTERS) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the catalog holds at most %d MiB of JARs; drop unused functions, and the queries whose earlier versions called them"
                            .formatted((MAX_TOTAL_CHARACTERS >> 20) / 4 * 3));
        }
        return changes;
    }

    /** The text of a plan has the ID of a scalar function as an integer, and that of an aggregate as a double. */
    private static boolean isPlanned(Catalog catalog, JavaRoutine routine) {
        long id = routine.computeId();
        String text = routine.isAggregate() ? Double.toString((double) id) : Long.toString(id);
        return catalog.queries().values().stream()
                .anyMatch(entry -> entry.query().plan().toString().contains(text));
    }
}
