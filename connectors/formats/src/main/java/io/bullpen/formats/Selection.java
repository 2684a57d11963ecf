package io.bullpen.formats;

import io.bullpen.plan.table.PathStep;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The parts of a value that columns read: their paths, merged into a tree. Two branches can select the same part. */
public sealed interface Selection {
    /** Reads a scalar. */
    record Value(FieldReader reader) implements Selection {}

    /** Reads fields of an object. */
    record Members(List<Member> members) implements Selection {}

    /** Reads array elements at fixed indexes. */
    record Elements(List<Element> elements) implements Selection {}

    /** Reads all elements of an array into consecutive rows. */
    record EachElement(ArrayReader array, Selection selection) implements Selection {}

    record Element(int index, Selection selection) {}

    record Member(PathStep.Member step, Selection selection) {
        /**
         * Returns the one of {@code fields} that this member selects, or null.
         *
         * @param names gives the name of a field, followed by its aliases
         */
        public <F> @Nullable F findField(List<F> fields, Function<F, List<String>> names)
                throws InvalidRecordException {
            String name = step.name();
            List<Predicate<List<String>>> rules = List.of(
                    candidate -> candidate.getFirst().equals(name),
                    candidate -> candidate.contains(name),
                    candidate ->
                            !step.exact() && Utf8.foldCase(candidate.getFirst()).equals(Utf8.foldCase(name)));
            for (Predicate<List<String>> rule : rules) {
                List<F> matches = fields.stream()
                        .filter(field -> rule.test(names.apply(field)))
                        .toList();
                if (matches.size() > 1) {
                    throw createAmbiguityError();
                }
                if (matches.size() == 1) {
                    return matches.getFirst();
                }
            }
            return null;
        }

        public InvalidRecordException createAmbiguityError() {
            return selection.createError(
                    "several fields differ from \"%s\" only in case; quote the exact name".formatted(step.name()));
        }
    }

    /** Returns the readers that have one value per selected value, which excludes those of {@link EachElement}. */
    default List<FieldReader> listReaders() {
        return switch (this) {
            case Value(FieldReader reader) -> List.of(reader);
            case Members(List<Member> members) ->
                members.stream()
                        .flatMap(member -> member.selection().listReaders().stream())
                        .toList();
            case Elements(List<Element> elements) ->
                elements.stream()
                        .flatMap(element -> element.selection().listReaders().stream())
                        .toList();
            case EachElement each -> List.of(each.array().getLengthReader());
        };
    }

    /** Returns the problem that the value is {@code actual}, such as {@code JSON string}. */
    default InvalidRecordException createTypeError(String actual) {
        String expected = switch (this) {
            case Value(FieldReader reader) -> reader.getColumn().type().toString();
            case Members _ -> "an object";
            case Elements _, EachElement _ -> "an array";
        };
        return createError("expected " + expected + ", found " + actual);
    }

    /** Returns {@code problem} with the name of the first selected column. */
    default InvalidRecordException createError(String problem) {
        return new InvalidRecordException(problem)
                .addSubject(listReaders().getFirst().getSubject());
    }
}
