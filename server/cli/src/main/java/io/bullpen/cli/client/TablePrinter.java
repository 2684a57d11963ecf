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
public final class TablePrinter {
    private TablePrinter() {}

    public static void printRows(ResultSet result, PrintWriter output) throws SQLException {
        List<String> names = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            names.add(result.getMetaData().getColumnLabel(column));
        }
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
            List<String> row = new ArrayList<>();
            for (int column = 1; column <= names.size(); column++) {
                row.add(Objects.requireNonNullElse(result.getString(column), ""));
            }
            rows.add(row);
        }
        printRows(names, rows, output);
    }

    public static void printRows(List<String> names, List<List<String>> rows, PrintWriter output) {
        int[] widths = names.stream().mapToInt(String::length).toArray();
        rows.forEach(row -> Arrays.setAll(
                widths, index -> Math.max(widths[index], row.get(index).length())));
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
