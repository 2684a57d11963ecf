package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks the links of the documentation, and runs the standing queries of the manual. */
class DocumentationTest {
    private static final Path ROOT = Path.of("../..");
    private static final LocalDateTime START = LocalDateTime.parse("2027-01-08T14:30:00");

    @Test
    void resolvesEveryRelativeLink() throws IOException {
        List<Path> pages = new ArrayList<>(listPages("docs"));
        Stream.of("README.md", "CHANGELOG.md", "CONTRIBUTING.md", "workloads/README.md")
                .forEach(name -> pages.add(ROOT.resolve(name)));
        List<String> brokenLinks = new ArrayList<>();
        for (Path page : pages) {
            for (String link : findGroups("]\\((?!https?:)([^)\\s]+)\\)", Files.readString(page))) {
                String[] parts = link.split("#", 2);
                Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
                if (!Files.exists(target)
                        || (parts.length == 2 && !listAnchors(target).contains(parts[1]))) {
                    brokenLinks.add(page + ": " + link);
                }
            }
        }
        assertThat(pages).hasSizeGreaterThan(20);
        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void computesRowsForEveryQueryOfTheManual(@TempDir Path directory) throws IOException {
        List<String> statements = new ArrayList<>();
        for (Path page : listPages("docs/manual")) {
            for (String block : findGroups("(?s)```sql\n(.*?)```", Files.readString(page))) {
                statements.addAll(findGroups("(?ms)^(CREATE (?:QUERY|VIEW|FUNCTION) .*?;)", block));
            }
        }
        String sql = String.join("\n", statements);
        List<String> queryNames = findGroups("CREATE QUERY (\\w+)", sql);
        List<String> arguments = new ArrayList<>(List.of(
                "test",
                ROOT.resolve("workloads/quotes/schema.sql").toString(),
                Files.writeString(directory.resolve("manual.sql"), sql).toString()));
        writeInputs(directory);
        Stream.of("trades", "quotes", "symbols")
                .forEach(name -> arguments.add("--input=" + name + "=" + directory.resolve(name)));
        queryNames.forEach(name -> arguments.add("--save=" + name + "=" + directory.resolve(name)));

        CommandResult result = CommandResult.runCommand(arguments.toArray(String[]::new));

        result.assertSuccess();
        assertThat(result.errors()).isEmpty();
        assertThat(queryNames).hasSizeGreaterThan(5);
        for (String name : queryNames) {
            assertThat(Files.readAllLines(directory.resolve(name)))
                    .as("the header and the rows of %s", name)
                    .hasSizeGreaterThan(1);
        }
    }

    /** Writes one trade and one quote per second, at a rising price. */
    private static void writeInputs(Path directory) throws IOException {
        List<String> trades = new ArrayList<>(List.of("trade_id,symbol,price,quantity,venue,side,trade_time"));
        List<String> quotes = new ArrayList<>(List.of("symbol,bid,ask,bid_size,ask_size,venue,quote_time"));
        for (int second = 1; second < 60; second++) {
            String time = START.plusSeconds(second).toString();
            trades.add("%d,ANQR,%d,100,XNAS,B,%s".formatted(second, 100 + second, time));
            quotes.add("ANQR,%d,%d,100,100,XNAS,%s".formatted(99 + second, 101 + second, time));
        }
        Files.write(directory.resolve("trades"), trades);
        Files.write(directory.resolve("quotes"), quotes);
        Files.writeString(directory.resolve("symbols"), "symbol,sector,industry\nANQR,Energy,Oil\n");
    }

    private static List<Path> listPages(String directoryName) throws IOException {
        try (Stream<Path> paths = Files.walk(ROOT.resolve(directoryName))) {
            return paths.filter(path -> path.toString().endsWith(".md"))
                    .sorted()
                    .toList();
        }
    }

    /** Returns the anchors that GitHub derives from the headings of {@code page}. */
    private static List<String> listAnchors(Path page) throws IOException {
        return findGroups("(?m)^#+ (.*)", Files.readString(page)).stream()
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static List<String> findGroups(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
