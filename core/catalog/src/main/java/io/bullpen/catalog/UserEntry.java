package io.bullpen.catalog;

import io.bullpen.data.Stored;

/**
 * A user of SQL and HTTP.
 *
 * @param verifier the salted SCRAM keys of the password
 */
@Stored("UserEntry")
public record UserEntry(
        @Stored("name") String name,
        @Stored("verifier") String verifier,
        @Stored("administrator") boolean administrator,

        @Stored(value = "rights", defaultJson = Rights.READ_ALL_JSON)
        Rights rights)
        implements CatalogChange {
    public UserEntry withRights(Rights newRights) {
        return new UserEntry(name, verifier, administrator, newRights);
    }

    @Override
    public String toString() {
        return "UserEntry[name=" + name + "]";
    }
}
