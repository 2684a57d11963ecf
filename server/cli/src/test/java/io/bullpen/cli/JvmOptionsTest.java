package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
    /** The JVM ignores a pattern that matches nothing, so a renamed method would only become slower. */
    @Test
    void inlinesOnlyMethodsThatExist() throws IOException, ClassNotFoundException {
        List<MatchResult> commands = Pattern.compile("CompileCommand=inline,(.+)::(.+)")
                .matcher(Files.readString(Path.of("src/main/resources/jvm/worker.options")))
                .results()
                .toList();
        assertThat(commands).isNotEmpty();
        for (MatchResult command : commands) {
            assertThat(Class.forName(command.group(1)).getDeclaredMethods())
                    .as(command.group())
                    .extracting(Method::getName)
                    .anyMatch(name -> name.matches(command.group(2).replace("*", ".*")));
        }
    }
}
