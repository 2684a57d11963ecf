package io.bullpen.generator.options;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/**
 * The distribution of one column in a feed of any schema. A VARCHAR is the column's name, an underscore and the drawn
 * integer. A TIMESTAMP is the event time.
 *
 * @param skew the density at {@code min + x} is proportional to (1 + x) ^ -skew, so 0 is uniform
 */
public record ColumnModel(Column column, double min, double max, double skew, double nullShare) {
    private static final CSVFormat FILE_FORMAT =
            CSVFormat.DEFAULT.builder().setHeader().get();
    private static final double MAX_STRING_COUNT = 1e6;
    private static final int MAX_WORD_DIGITS = 18;

    public ColumnModel {
        double limit = computeLimit(column.type());
        boolean unsigned =
                column.type().equals(SqlType.BOOLEAN) || column.type().equals(SqlType.VARCHAR);
        Ranges.checkRange("min of " + column.name(), min, unsigned ? 0 : -limit, limit);
        Ranges.checkRange("max of " + column.name(), max, min, limit);
        Ranges.checkRange("skew of " + column.name(), skew, 0.0, 10.0);
        Ranges.checkRange("null_share of " + column.name(), nullShare, 0.0, column.nullable() ? 1.0 : 0.0);
    }

    /** Returns a model per column: the one in the optional {@code file}, or else the default for its type. */
    public static List<ColumnModel> readModels(List<Column> columns, Path file) throws IOException {
        Map<String, ColumnModel> models = new LinkedHashMap<>();
        columns.forEach(column -> models.put(column.name(), createDefault(column)));
        if (Files.exists(file)) {
            try (CSVParser parser = CSVParser.parse(file, StandardCharsets.UTF_8, FILE_FORMAT)) {
                for (CSVRecord record : parser) {
                    String name = record.get("column");
                    if (models.computeIfPresent(name, (_, model) -> parseModel(model.column, record)) == null) {
                        throw new IllegalArgumentException("%s names the unknown column \"%s\"; use one of %s"
                                .formatted(file, name, models.keySet()));
                    }
                }
            }
        }
        return List.copyOf(models.values());
    }

    boolean canBeKey() {
        return List.of(SqlType.VARCHAR, SqlType.INT, SqlType.BIGINT).contains(column.type())
                && skew > 0
                && nullShare == 0
                && max - min <= MAX_STRING_COUNT;
    }

    private static ColumnModel createDefault(Column column) {
        return new ColumnModel(
                column,
                0,
                Math.min(10_000, computeLimit(column.type())),
                1,
                column.nullable() && column.type().kind() != TypeKind.TIMESTAMP ? 0.1 : 0);
    }

    private static ColumnModel parseModel(Column column, CSVRecord record) {
        return new ColumnModel(
                column,
                Double.parseDouble(record.get("min")),
                Double.parseDouble(record.get("max")),
                Double.parseDouble(record.get("skew")),
                Double.parseDouble(record.get("null_share")));
    }

    /** Returns the largest magnitude that can be generated for {@code type}. */
    private static double computeLimit(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> 1;
            case INT -> Integer.MAX_VALUE;
            case VARCHAR -> MAX_STRING_COUNT;
            // The margin keeps a rounded value within the precision.
            case DECIMAL -> 0.999 * Math.pow(10, Math.min(type.precision(), MAX_WORD_DIGITS) - type.scale());
            case BIGINT, DOUBLE, TIMESTAMP, INTERVAL -> Math.pow(10, MAX_WORD_DIGITS);
        };
    }
}
