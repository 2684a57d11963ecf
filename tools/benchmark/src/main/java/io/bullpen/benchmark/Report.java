package io.bullpen.benchmark;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/** The figures of a run in named sections. The text and the JSON show the same names and values. */
public final class Report {
    private final SequencedMap<String, Section> sections = new LinkedHashMap<>();
    private final boolean verified;

    /** Figures by name. A figure that is not finite was not measurable, and is left out. */
    static final class Section {
        private final Map<String, Object> figures = new LinkedHashMap<>();

        void addValue(String name, Object value) {
            figures.put(name, value);
        }

        void addInteger(String name, double value) {
            if (Double.isFinite(value)) {
                addValue(name, Math.round(value));
            }
        }

        void addDecimal(String name, double value) {
            if (Double.isFinite(value)) {
                addValue(name, BigDecimal.valueOf(value).setScale(2, RoundingMode.HALF_UP));
            }
        }
    }

    Report(boolean verified) {
        this.verified = verified;
    }

    /** Returns true if the compared output equals the reference. Otherwise the report has no speed. */
    public boolean isVerified() {
        return verified;
    }

    public String formatText() {
        StringJoiner text = new StringJoiner("\n");
        sections.forEach((title, section) -> {
            text.add(title.replace('_', ' '));
            section.figures.forEach((name, value) ->
                    text.add(String.format(Locale.ROOT, "  %-36s %s", name.replace('_', ' '), formatValue(value))));
        });
        return text.toString();
    }

    public String formatJson() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        sections.forEach((title, section) -> json.putPOJO(title, section.figures));
        return json.toPrettyString();
    }

    void moveToEnd(String title) {
        sections.putLast(title, addSection(title));
    }

    Section addSection(String title) {
        return sections.computeIfAbsent(title, _ -> new Section());
    }

    /** Shortens a long series, which the JSON has in full. */
    private static String formatValue(Object value) {
        if (value instanceof List<?> series && series.size() > 64 && series.getFirst() instanceof Long) {
            int stride = Math.ceilDiv(series.size(), 32);
            return IntStream.iterate(0, index -> index < series.size(), index -> index + stride)
                            .mapToObj(start -> series.stream()
                                    .skip(start)
                                    .limit(stride)
                                    .mapToLong(element -> (Long) element)
                                    .max()
                                    .orElseThrow())
                            .toList()
                    + " (maximum of every " + stride + ")";
        }
        return value.toString();
    }
}
