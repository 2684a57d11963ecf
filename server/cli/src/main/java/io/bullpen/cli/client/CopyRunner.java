package io.bullpen.cli.client;

import io.bullpen.cli.common.CommandException;
import io.bullpen.sql.FileCopy;
import io.bullpen.sql.lexer.Lexer;
import io.bullpen.sql.lexer.Token;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Runs everything that uses the COPY protocol: COPY, its client-side form with a file, and SUBSCRIBE. */
record CopyRunner(PGConnection connection, PrintWriter output) {
    static boolean isSubscribe(String sql) {
        return new Lexer(sql, 0).readToken().matches("subscribe");
    }

    /** Returns false if {@code sql} is not a statement for this class. */
    boolean tryRunStatement(String sql) throws SQLException, IOException {
        Lexer lexer = new Lexer(sql, 0);
        if (isSubscribe(sql)) {
            printRows(connection.getCopyAPI().copyOut("COPY (" + sql + ") TO STDOUT CSV HEADER"));
        } else if (!lexer.readToken().matches("copy")) {
            return false;
        } else if (Stream.generate(lexer::readToken)
                .takeWhile(token -> token.kind() != Token.Kind.END)
                .anyMatch(token -> token.matches("stdin"))) {
            output.println("COPY " + connection.getCopyAPI().copyIn(sql, System.in));
        } else {
            printRows(connection.getCopyAPI().copyOut(sql));
        }
        return true;
    }

    void runFileCopy(String argument) throws SQLException, IOException {
        FileCopy copy = FileCopy.tryParse(argument)
                .orElseThrow(() -> new CommandException("\\copy needs FROM or TO and a file. " + ScriptRunner.HELP));
        if (copy.file().equalsIgnoreCase(copy.loadsRows() ? "stdin" : "stdout")) {
            tryRunStatement(copy.sql());
        } else if (copy.loadsRows()) {
            try (InputStream input = new FileInputStream(copy.file())) {
                output.println("COPY " + connection.getCopyAPI().copyIn(copy.sql(), input));
            }
        } else {
            saveRows(connection.getCopyAPI().copyOut(copy.sql()), copy.file());
        }
    }

    /** Takes a {@code copy} that has started, so that a statement that is refused leaves {@code file} unchanged. */
    private void saveRows(CopyOut copy, String file) throws SQLException, IOException {
        try (OutputStream target = new FileOutputStream(file)) {
            for (byte[] part = copy.readFromCopy(); part != null; part = copy.readFromCopy()) {
                target.write(part);
            }
            output.println("COPY " + copy.getHandledRowCount());
        } catch (IOException failure) {
            abortCopy(copy, failure);
            throw failure;
        }
    }

    /** Cancels {@code copy} and reads to its end, so that the next statement does not receive its messages. */
    private void abortCopy(CopyOut copy, IOException cause) {
        try {
            if (copy.isActive()) {
                connection.cancelQuery();
            }
            while (copy.isActive()) {
                copy.readFromCopy();
            }
        } catch (SQLException cancellation) {
            cause.addSuppressed(cancellation);
        }
    }

    /** Flushes each row, because a subscription has no end. */
    private void printRows(CopyOut copy) throws SQLException, IOException {
        if (copy.getFormat() != 0) {
            IOException refusal =
                    new IOException("the output is binary; write it to a file with \\copy (...) TO 'file'");
            abortCopy(copy, refusal);
            throw refusal;
        }
        for (byte[] row = copy.readFromCopy(); row != null; row = copy.readFromCopy()) {
            output.print(new String(row, StandardCharsets.UTF_8));
            if (output.checkError()) {
                copy.cancelCopy();
                throw new IOException("the output is closed or its disk is full");
            }
        }
    }
}
