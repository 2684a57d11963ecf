package io.bullpen.cli.client;

import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.TextInput;
import io.bullpen.sql.SqlScript;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.UserInterruptException;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;

/** Reads statements from the terminal. Ctrl-C discards the input, or cancels the running statement. */
final class InteractiveShell {
    private InteractiveShell() {}

    static void runShell(ScriptRunner runner, PrintWriter errors) throws IOException, SQLException {
        try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
            terminal.handle(Terminal.Signal.INT, _ -> runner.cancelStatement());
            LineReader reader = LineReaderBuilder.builder()
                    .terminal(terminal)
                    .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                    .build();
            terminal.writer().println("End statements with a semicolon. " + ScriptRunner.HELP);
            while (runner.isOpen()) {
                try {
                    runner.runScript(TextInput.requireDecoded(readInput(reader)));
                } catch (CommandException failure) {
                    errors.println(failure.getMessage());
                }
            }
        }
    }

    private static String readInput(LineReader reader) {
        try {
            String input = reader.readLine("bullpen=> ");
            while (!ScriptRunner.isMetaCommand(input) && !SqlScript.isComplete(input)) {
                input += "\n" + reader.readLine("bullpen-> ");
            }
            return input;
        } catch (UserInterruptException _) {
            return "";
        } catch (EndOfFileException _) {
            return "\\q";
        }
    }
}
