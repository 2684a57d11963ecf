package io.bullpen.catalog;

/**
 * A user of SQL and HTTP.
 *
 * @param verifier the salted SCRAM keys of the password
 */
public record UserEntry(String name, String verifier, boolean administrator) implements CatalogChange {
    @Override
    public String toString() {
        return "UserEntry[name=" + name + "]";
    }
}
