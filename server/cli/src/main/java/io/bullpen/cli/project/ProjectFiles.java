package io.bullpen.cli.project;

import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.TextInput;
import io.bullpen.session.project.Project;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Reads SQL files and the data files that they load. */
final class ProjectFiles {
    private ProjectFiles() {}

    /** Returns {@code root} if it is a file, or else the *.sql files below it that are not hidden. */
    static List<String> listSqlFiles(Path root) throws IOException {
        if (!Files.isDirectory(root)) {
            return List.of(root.toString());
        }
        try (Stream<Path> paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
            List<String> files = paths.filter(path -> !Files.isDirectory(path))
                    .filter(path -> !("/" + root.relativize(path)).contains("/."))
                    .map(Path::toString)
                    .filter(Project::isSqlFile)
                    .sorted()
                    .toList();
            if (files.isEmpty()) {
                throw new CommandException(root + " contains no *.sql file");
            }
            return files;
        }
    }

    static String readFile(String file) {
        try {
            String text = TextInput.readFile(Path.of(file));
            if (text.contains("\0")) {
                throw new CommandException(file + " contains a NUL character; save it as UTF-8 text");
            }
            return text;
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot read %s: %s".formatted(file, failure.getMessage()), failure);
        }
    }
}
