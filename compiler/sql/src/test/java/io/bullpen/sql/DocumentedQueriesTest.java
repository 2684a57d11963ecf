package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.QueryException;
import io.bullpen.sql.lexer.Lexer;
import io.bullpen.sql.lexer.Token;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Translates the examples of the SQL reference, as written and with random typing errors. */
class DocumentedQueriesTest {
    private static final List<String> EXAMPLES = Pattern.compile("(?s)```sql\n(.*?)```")
            .matcher(TestQueries.readFile("docs/sql.md"))
            .results()
            .flatMap(block -> SqlScript.splitStatements(block.group(1)).stream())
            .map(SqlText::text)
            .toList();

    @Test
    void translatesEveryExample() {
        assertThat(EXAMPLES)
                .hasSizeGreaterThan(5)
                .allSatisfy(example -> assertThat(
                                TestQueries.translateQuery(example).findStream().name())
                        .isEqualTo("trades"));
    }

    @Test
    void reportsEveryTypingErrorWithPosition() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < Integer.getInteger("mutation.count", 3_000); iteration++) {
            String query = mutateQuery(EXAMPLES.get(random.nextInt(EXAMPLES.size())), random);
            try {
                assertThat(TestQueries.translateQuery(query).columns()).isNotEmpty();
            } catch (QueryException error) {
                assertThat(error.getPosition()).as(query).isBetween(1, query.length() + 1);
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError(query, failure);
            }
        }
    }

    /** Replaces up to three tokens by up to three others from the same query. */
    private static String mutateQuery(String query, Random random) {
        List<Integer> starts = Stream.generate(new Lexer(query, 0)::readToken)
                .takeWhile(token -> token.kind() != Token.Kind.END)
                .map(Token::start)
                .toList();
        int target = random.nextInt(starts.size() - 3);
        int source = random.nextInt(starts.size() - 3);
        return String.join(
                " ",
                query.substring(0, starts.get(target)),
                query.substring(starts.get(source), starts.get(source + random.nextInt(4))),
                query.substring(starts.get(target + random.nextInt(4))));
    }
}
