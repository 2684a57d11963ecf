package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.HistoryEntry;
import io.bullpen.catalog.Rights;
import io.bullpen.catalog.RoleEntry;
import io.bullpen.catalog.UserEntry;
import io.bullpen.catalog.UserRights;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.access.RoleChanges;
import io.bullpen.plan.physical.Ceilings;
import io.bullpen.security.Credentials;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The lists of {@code SHOW} about users, roles and what they have done. */
record AccessViews(ReadAccess access) {
    ResultTable listUsers() {
        Catalog catalog = access.getCatalog();
        UserEntry builtIn = new UserEntry(Credentials.ADMINISTRATOR, "", true, Rights.NONE);
        return new ResultTableBuilder<>(Stream.concat(Stream.of(builtIn), catalog.users().values().stream())
                        .toList())
                .addText("name", UserEntry::name)
                .addText("role", user -> user.administrator() ? "administrator" : "analyst")
                .build();
    }

    /** Lists the roles, and the users with their effective ceilings. An analyst sees only the own ones. */
    ResultTable listRoles() {
        record Row(String name, String kind, List<String> memberOf, Ceilings ceilings) {}
        Catalog catalog = access.getCatalog();
        List<Row> rows = new ArrayList<>();
        Map<String, Rights> roles = new TreeMap<>();
        RoleEntry.BUILT_IN_NAMES.forEach(name -> roles.put(name, Rights.NONE));
        catalog.roles().forEach((name, role) -> roles.put(name, role.rights()));
        roles.forEach((name, rights) -> rows.add(new Row(name, "role", rights.roles(), rights.ceilings())));
        catalog.users()
                .forEach((name, user) -> rows.add(
                        new Row(name, "user", user.rights().roles(), new UserRights(catalog, name).computeCeilings())));
        rows.removeIf(row -> !appliesToUser(row.name()));
        return new ResultTableBuilder<>(rows)
                .addText("name", Row::name)
                .addText("kind", Row::kind)
                .addText("member_of", row -> String.join(", ", row.memberOf()))
                .addText("ceilings", row -> RoleChanges.formatCeilings(row.ceilings()))
                .build();
    }

    /** An analyst sees the grants that apply to them, and those on their own relations. */
    ResultTable listGrants() {
        record Row(String relation, String grantee, String grantor) {}
        List<Row> rows = new ArrayList<>();
        BiConsumer<String, Rights> addRows = (grantee, rights) -> {
            rights.grantedNames().forEach(name -> rows.add(new Row(name, grantee, "administrator")));
            rights.sharedNames().forEach(name -> rows.add(new Row(name, grantee, "owner")));
        };
        access.getCatalog().roles().forEach((name, role) -> addRows.accept(name, role.rights()));
        access.getCatalog().users().forEach((name, user) -> addRows.accept(name, user.rights()));
        rows.removeIf(row -> !appliesToUser(row.grantee()) && !access.isOwner(row.relation()));
        rows.sort(Comparator.comparing(Row::relation).thenComparing(Row::grantee));
        return new ResultTableBuilder<>(rows)
                .addText("relation", Row::relation)
                .addText("grantee", Row::grantee)
                .addText("granted_by", Row::grantor)
                .build();
    }

    /** An analyst sees the history of a relation that they can describe, back to its creation, and nothing of an earlier one with its name. */
    ResultTable listHistory() {
        List<HistoryEntry> entries = new ArrayList<>();
        Set<List<String>> earlierObjects = new HashSet<>();
        for (HistoryEntry entry : access.getCatalog().history().reversed()) {
            boolean isPrincipal = entry.kind().equals("user") || entry.kind().equals("role");
            List<String> object = List.of(isPrincipal ? "principal" : "relation", entry.name());
            if (entry.action() == HistoryEntry.Action.DROP) {
                earlierObjects.add(object);
            }
            if (access.canReadAll()
                    || (!earlierObjects.contains(object)
                            && (isPrincipal
                                    ? appliesToUser(entry.name())
                                    : entry.kind().equals("function") || access.canDescribe(entry.name())))) {
                entries.add(entry);
            }
            if (entry.action() == HistoryEntry.Action.CREATE) {
                earlierObjects.add(object);
            }
        }
        return new ResultTableBuilder<>(entries)
                .addTime("time", HistoryEntry::timeNanos)
                .addText("user", HistoryEntry::user)
                .addText("action", entry -> entry.action().name().toLowerCase(Locale.ROOT))
                .addText("kind", HistoryEntry::kind)
                .addText("name", HistoryEntry::name)
                .addText("detail", HistoryEntry::detail)
                .build();
    }

    private boolean appliesToUser(String grantee) {
        return access.canReadAll() || grantee.equals(access.getUserName()) || access.hasRole(grantee);
    }
}
