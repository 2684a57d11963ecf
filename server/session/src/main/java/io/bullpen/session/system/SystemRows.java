package io.bullpen.session.system;

import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.RoleEntry;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.table.Definition;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.session.value.WireType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The leading columns of the tables in {@code schema.sql}. Streams appear as tables, and queries and indexes as views. */
final class SystemRows {
    private static final int CATALOG_OID = 11;
    private static final int PUBLIC_OID = 2200;
    private static final int INFORMATION_SCHEMA_OID = 13_000;
    private static final int DATABASE_OID = 16_384;
    private static final int MIN_OBJECT_OID = 20_000;
    private static final int OBJECT_OID_RANGE = 900_000_000;

    /** The distance from the OID of a table to that of its primary key. */
    private static final int KEY_OID_OFFSET = 1_000_000_000;

    private static final Map<String, Function<SystemRows, Stream<List<?>>>> TABLES = Map.ofEntries(
            defineTable("pg_attribute", SystemRows::listAttributes),
            defineTable("pg_class", SystemRows::listClasses),
            defineTable("pg_constraint", SystemRows::listConstraints),
            defineTable("pg_database", _ -> Stream.of(List.of(DATABASE_OID, "bullpen"))),
            defineTable("pg_index", SystemRows::listIndexes),
            defineTable("pg_namespace", _ -> listNamespaces()),
            defineTable("pg_proc", SystemRows::listFunctions),
            defineTable("pg_roles", SystemRows::listRoles),
            defineTable("pg_settings", SystemRows::listSettings),
            defineTable("pg_type", _ -> listTypes()),
            defineTable("pg_views", SystemRows::listViews));

    private record Relation(String name, String kind, int ownerOid, List<Column> columns) {}

    private final SessionContext context;
    private final List<Definition.View> views = new ArrayList<>();
    private final Map<String, Relation> relations = new TreeMap<>();
    private final Map<String, Integer> roleOids;
    private final Map<String, Integer> objectOids;

    SystemRows(SessionContext context) {
        this.context = context;
        Collection<Definition> definitions =
                CatalogLookup.collectDefinitions(context.catalog()).values();
        Set<String> roles = new TreeSet<>(context.catalog().users().keySet());
        roles.addAll(context.catalog().roles().keySet());
        roles.remove(RoleEntry.PUBLIC);
        roles.add(context.user());
        context.catalog().indexes().values().forEach(index -> roles.add(index.owner()));
        definitions.forEach(definition -> roles.add(definition.owner()));
        roleOids = assignOids(roles);
        for (Table table : CatalogLookup.listTables(context.catalog())) {
            List<Column> columns = table instanceof StreamTable stream ? stream.listRecordColumns() : table.columns();
            relations.put(table.name(), new Relation(table.name(), "r", 0, columns));
        }
        for (IndexEntry index : context.catalog().indexes().values()) {
            List<Column> columns = CatalogLookup.requireQuery(context.catalog(), index.query())
                    .query()
                    .plan()
                    .columns();
            relations.put(
                    index.name(), new Relation(index.name(), "v", roleOids.getOrDefault(index.owner(), 0), columns));
        }
        Set<String> names = new TreeSet<>(relations.keySet());
        for (Definition definition : definitions) {
            names.add(definition.name());
            if (definition instanceof Definition.View view) {
                relations.put(
                        view.name(),
                        new Relation(view.name(), "v", roleOids.getOrDefault(view.owner(), 0), view.columns()));
                views.add(view);
            }
        }
        relations.keySet().removeIf(context.isReadable().negate());
        views.removeIf(view -> !relations.containsKey(view.name()));
        objectOids = assignOids(names);
    }

    private static Map.Entry<String, Function<SystemRows, Stream<List<?>>>> defineTable(
            String name, Function<SystemRows, Stream<List<?>>> rows) {
        return Map.entry(name, rows);
    }

    static boolean hasRows(String table) {
        return TABLES.containsKey(table);
    }

    List<List<?>> listRows(String table) {
        return TABLES.getOrDefault(table, _ -> Stream.empty()).apply(this).toList();
    }

    /** Hashes the names, because a client passes an OID to its next statement while other objects come and go. */
    private static Map<String, Integer> assignOids(Set<String> names) {
        Map<String, Integer> oids = new TreeMap<>();
        Set<Integer> usedOids = new HashSet<>();
        for (String name : names) {
            int oid = MIN_OBJECT_OID
                    + Math.floorMod(
                            UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8))
                                    .hashCode(),
                            OBJECT_OID_RANGE);
            while (!usedOids.add(oid)) {
                oid++;
            }
            oids.put(name, oid);
        }
        return oids;
    }

    private int getOid(String name) {
        return Objects.requireNonNull(objectOids.get(name));
    }

    private static Stream<List<?>> listNamespaces() {
        return Stream.of(
                List.of(CATALOG_OID, "pg_catalog"),
                List.of(PUBLIC_OID, "public"),
                List.of(INFORMATION_SCHEMA_OID, "information_schema"));
    }

    private static Stream<List<?>> listTypes() {
        return Arrays.stream(WireType.values())
                .map(type -> List.of(type.getOid(), type.getCatalogName(), type.getByteCount(), CATALOG_OID));
    }

    private Stream<List<?>> listRoles() {
        return roleOids.entrySet().stream().map(role -> List.of(role.getValue(), role.getKey()));
    }

    private Stream<List<?>> listSettings() {
        return context.settings().entrySet().stream().map(setting -> List.of(setting.getKey(), setting.getValue()));
    }

    private Stream<List<?>> listViews() {
        return views.stream().map(view -> List.of("public", view.name(), view.owner(), view.sql()));
    }

    private Stream<List<?>> listFunctions() {
        return context.catalog().listDefinitions(Definition.SqlFunction.class).stream()
                .map(function -> List.of(
                        getOid(function.name()),
                        function.name(),
                        PUBLIC_OID,
                        roleOids.getOrDefault(function.owner(), 0),
                        function.parameters().size(),
                        WireType.ofColumn(function.resultType()).getOid(),
                        function.sql(),
                        function.formatParameters(SystemRows::formatType),
                        formatType(function.resultType())));
    }

    private static String formatType(SqlType type) {
        return String.valueOf(
                JavaFunctions.formatType(WireType.ofColumn(type).getOid(), WireType.getTypeModifier(type)));
    }

    private Stream<List<?>> listClasses() {
        return relations.values().stream()
                .map(relation -> List.of(
                        getOid(relation.name()),
                        relation.name(),
                        PUBLIC_OID,
                        relation.kind(),
                        relation.ownerOid(),
                        relation.columns().size()));
    }

    private Stream<List<?>> listAttributes() {
        return relations.values().stream()
                .flatMap(relation -> IntStream.range(0, relation.columns().size())
                        .mapToObj(index -> describeAttribute(relation, index)));
    }

    private List<?> describeAttribute(Relation relation, int index) {
        Column column = relation.columns().get(index);
        WireType type = WireType.ofColumn(column.type());
        return List.of(
                getOid(relation.name()),
                index + 1,
                column.name(),
                type.getOid(),
                WireType.getTypeModifier(column.type()),
                type.getByteCount(),
                !column.nullable());
    }

    private Stream<List<?>> listConstraints() {
        return listKeyedTables().map(table -> {
            int keyOid = getOid(table.name()) + KEY_OID_OFFSET;
            return List.of(
                    keyOid, table.name() + "_pkey", PUBLIC_OID, getOid(table.name()), keyOid, listKeyNumbers(table));
        });
    }

    private Stream<List<?>> listIndexes() {
        return listKeyedTables()
                .map(table -> List.of(
                        getOid(table.name()) + KEY_OID_OFFSET,
                        getOid(table.name()),
                        table.primaryKeyIndexes().size(),
                        listKeyNumbers(table)));
    }

    private Stream<ReferenceTable> listKeyedTables() {
        return context.catalog().references().values().stream()
                .map(ReferenceEntry::table)
                .filter(table -> !table.wasDropped() && relations.containsKey(table.name()));
    }

    private static Object[] listKeyNumbers(ReferenceTable table) {
        return table.primaryKeyIndexes().stream().map(index -> index + 1).toArray();
    }
}
