package io.bullpen.session.project;

import io.bullpen.sql.SqlScript;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The options that differ between an object and its declaration.
 *
 * @param values the declared value of each, which is empty if the declaration omits it
 */
record OptionDiff(SortedMap<String, String> values) {
    static OptionDiff compareOptions(
            Map<String, String> stored, Map<String, String> declared, Predicate<String> selector) {
        SortedMap<String, String> values = new TreeMap<>(declared);
        stored.keySet().forEach(name -> values.putIfAbsent(name, ""));
        values.entrySet()
                .removeIf(option ->
                        !selector.test(option.getKey()) || option.getValue().equals(stored.get(option.getKey())));
        return new OptionDiff(values);
    }

    List<String> listDescriptions() {
        return values.entrySet().stream()
                .map(option -> "'%s' = %s"
                        .formatted(
                                option.getKey(),
                                option.getValue().isEmpty() ? "default" : SqlScript.quoteString(option.getValue())))
                .toList();
    }
}
