package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.plan.physical.Ceilings;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What has been granted to one user or role.
 *
 * @param roles the roles whose rights it has too
 * @param grantedNames the relations on which an administrator has granted {@code SELECT}
 * @param sharedNames the relations on which their owner has granted {@code SELECT}, which requires the same for their inputs
 */
public record Rights(
        @Stored("roles") List<String> roles,
        @Stored("grantedNames") SortedSet<String> grantedNames,
        @Stored("sharedNames") SortedSet<String> sharedNames,
        @Stored("ceilings") Ceilings ceilings) {
    public static final Rights NONE = new Rights(List.of(), new TreeSet<>(), new TreeSet<>(), Ceilings.NONE);

    /** The rights of a user from a release without read permissions. */
    static final String READ_ALL_JSON = "{\"roles\":[\"" + RoleEntry.READ_ALL_DATA
            + "\"],\"grantedNames\":[],\"sharedNames\":[],\"ceilings\":{\"values\":{}}}";

    public Rights {
        roles = roles.stream().distinct().sorted().toList();
        grantedNames = Collections.unmodifiableSortedSet(grantedNames);
        sharedNames = Collections.unmodifiableSortedSet(sharedNames);
    }

    public Rights addRoles(Collection<String> names) {
        return new Rights(Stream.concat(roles.stream(), names.stream()).toList(), grantedNames, sharedNames, ceilings);
    }

    public Rights removeRoles(Collection<String> names) {
        return new Rights(
                roles.stream().filter(role -> !names.contains(role)).toList(), grantedNames, sharedNames, ceilings);
    }

    public Rights addGranted(Collection<String> names) {
        return new Rights(roles, unite(grantedNames, names), sharedNames, ceilings);
    }

    public Rights addShared(Collection<String> names) {
        return new Rights(roles, grantedNames, unite(sharedNames, names), ceilings);
    }

    public Rights removeGranted(Predicate<String> isRemoved) {
        return new Rights(roles, subtract(grantedNames, isRemoved), sharedNames, ceilings);
    }

    public Rights removeShared(Predicate<String> isRemoved) {
        return new Rights(roles, grantedNames, subtract(sharedNames, isRemoved), ceilings);
    }

    public Rights withCeilings(Ceilings newCeilings) {
        return new Rights(roles, grantedNames, sharedNames, newCeilings);
    }

    private static SortedSet<String> unite(SortedSet<String> names, Collection<String> added) {
        SortedSet<String> union = new TreeSet<>(names);
        union.addAll(added);
        return union;
    }

    private static SortedSet<String> subtract(SortedSet<String> names, Predicate<String> isRemoved) {
        return names.stream().anyMatch(isRemoved)
                ? names.stream().filter(isRemoved.negate()).collect(Collectors.toCollection(TreeSet::new))
                : names;
    }
}
