package io.bullpen.catalog;

import io.bullpen.plan.physical.Ceilings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The rights of one user, with those of the user's roles and of {@link RoleEntry#PUBLIC}. */
public final class UserRights {
    private final Rights own;
    private final boolean administrator;

    /** Has every role that the user is a member of, also through another role. */
    private final Map<String, Rights> rightsByRole = new HashMap<>();

    public UserRights(Catalog catalog, String userName) {
        Optional<UserEntry> user = catalog.findUser(userName);
        own = user.map(UserEntry::rights).orElse(Rights.NONE);
        administrator = user.map(UserEntry::administrator).orElse(true);
        collectRoles(catalog, List.of(RoleEntry.PUBLIC), rightsByRole);
        collectRoles(catalog, own.roles(), rightsByRole);
    }

    /** Adds {@code names}, and the roles that they are members of, to {@code rightsByRole}. */
    public static void collectRoles(Catalog catalog, List<String> names, Map<String, Rights> rightsByRole) {
        Deque<String> pending = new ArrayDeque<>(names);
        while (!pending.isEmpty()) {
            String name = pending.remove();
            RoleEntry entry = catalog.roles().get(name);
            Rights rights = entry == null ? Rights.NONE : entry.rights();
            if (rightsByRole.put(name, rights) == null) {
                pending.addAll(rights.roles());
            }
        }
    }

    public boolean hasRole(String name) {
        return rightsByRole.containsKey(name);
    }

    public boolean isGranted(String relation) {
        return streamRights().anyMatch(rights -> rights.grantedNames().contains(relation));
    }

    public boolean isShared(String relation) {
        return streamRights().anyMatch(rights -> rights.sharedNames().contains(relation));
    }

    /** Returns the user's own value of each ceiling, or else the lowest of the roles, or else that of {@code PUBLIC}. An administrator has none. */
    public Ceilings computeCeilings() {
        if (administrator) {
            return Ceilings.NONE;
        }
        Ceilings lowest = rightsByRole.entrySet().stream()
                .filter(role -> !role.getKey().equals(RoleEntry.PUBLIC))
                .map(role -> role.getValue().ceilings())
                .reduce(Ceilings.NONE, (first, second) -> first.merge(second, Math::min));
        return Stream.of(
                        lowest,
                        rightsByRole.getOrDefault(RoleEntry.PUBLIC, Rights.NONE).ceilings())
                .reduce(own.ceilings(), (nearer, inherited) -> nearer.merge(inherited, (value, _) -> value));
    }

    private Stream<Rights> streamRights() {
        return Stream.concat(Stream.of(own), rightsByRole.values().stream());
    }
}
