package io.bullpen.cli.project;

import io.bullpen.cli.client.TablePrinter;
import io.bullpen.cli.common.CommandException;
import io.bullpen.data.Column;
import io.bullpen.session.rows.CopyFormat;
import io.bullpen.session.rows.DataFile;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.ValueText;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reports the rows that {@code bullpen test} has computed for {@code query}. */
record QueryResult(String query, ResultTable table, PrintWriter output) {
    private static final CopyFormat CSV = new CopyFormat(DataFile.CSV_OPTIONS);
    private static final int MAX_PRINTED_DIFFERENCES = 20;

    void printRows() {
        output.println(query + ":");
        TablePrinter.printRows(
                table.columns().stream().map(Column::name).toList(),
                table.rows().stream().map(this::formatValues).toList(),
                output);
    }

    void saveRows(Path file) throws IOException {
        Files.writeString(
                file,
                CSV.formatHeader(table.columns())
                        + table.rows().stream().map(this::formatCsv).collect(Collectors.joining()));
    }

    /** Prints the differences, and returns true if {@code file} has the same rows in any order. */
    boolean compareRows(DataFile file) {
        // Positive for a row that the file has more often than the result.
        Map<String, Integer> differences = new TreeMap<>();
        file.readRows(
                table.columns(),
                field -> {
                    throw new CommandException("%s has the field \"%s\", which is no column of query \"%s\""
                            .formatted(file.name(), field, query));
                },
                /* keepsAllRows= */ true,
                row -> differences.merge(formatCsv(row), 1, Integer::sum));
        table.rows().forEach(row -> differences.merge(formatCsv(row), -1, Integer::sum));
        List<String> lines = new ArrayList<>();
        differences.forEach((row, count) -> lines.addAll(
                Collections.nCopies(Math.abs(count), (count > 0 ? "  missing:    " : "  unexpected: ") + row)));
        if (lines.isEmpty()) {
            output.println("%s: passed, rows: %d".formatted(query, table.rows().size()));
            return true;
        }
        output.println("%s: FAILED, differences from %s: %d".formatted(query, file.name(), lines.size()));
        output.print("  columns:    " + CSV.formatHeader(table.columns()));
        lines.stream().limit(MAX_PRINTED_DIFFERENCES).forEach(output::print);
        output.flush();
        return false;
    }

    private List<String> formatValues(List<@Nullable Object> row) {
        return IntStream.range(0, row.size())
                .mapToObj(index -> Optional.ofNullable(row.get(index))
                        .map(value -> ValueText.formatValue(
                                value, table.columns().get(index).type()))
                        .orElse(""))
                .toList();
    }

    /** Writes -0.0 as 0.0, which SQL considers equal. */
    private String formatCsv(List<@Nullable Object> row) {
        List<@Nullable Object> values = new ArrayList<>(row);
        Collections.replaceAll(values, -0.0, 0.0);
        return CSV.formatRow(table.columns(), values);
    }
}
