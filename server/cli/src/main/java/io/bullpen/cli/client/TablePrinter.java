package io.bullpen.cli.client;

import java.io.PrintWriter;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints a result as aligned columns. NULL is blank. */
final class TablePrinter {
    private TablePrinter() {}

    static void printRows(ResultSet result, PrintWriter output) throws SQLException {
        List<String> names = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            names.add(result.getMetaData().getColumnLabel(column));
        }
        int[] widths = names.stream().mapToInt(String::length).toArray();
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int index = 0; index < widths.length; index++) {
                row.add(Objects.requireNonNullElse(result.getString(index + 1), ""));
                widths[index] = Math.max(widths[index], row.getLast().length());
            }
            rows.add(row);
        }
        output.println(formatRow(names, widths));
        output.println(Arrays.stream(widths).mapToObj("-"::repeat).collect(Collectors.joining("-+-")));
        rows.forEach(row -> output.println(formatRow(row, widths)));
        output.println(rows.size() == 1 ? "(1 row)" : "(" + rows.size() + " rows)");
    }

    private static String formatRow(List<String> values, int[] widths) {
        return IntStream.range(0, widths.length)
                .mapToObj(index -> values.get(index)
                        + " ".repeat(widths[index] - values.get(index).length()))
                .collect(Collectors.joining(" | "))
                .stripTrailing();
    }
}
