package io.bullpen.formats.avro;

import io.bullpen.formats.ArrayReader;
import io.bullpen.formats.EpochUnit;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.ScalarKind;
import io.bullpen.formats.SchemaCheck;
import io.bullpen.formats.Selection;
import io.bullpen.plan.table.PathStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** Matches a writer schema to the selected paths by name and type, and returns the steps that read its values. */
final class AvroResolver {
    private final SchemaCheck check;
    private final boolean lenient;

    AvroResolver(SchemaCheck check, boolean lenient) {
        this.lenient = lenient;
        this.check = check;
    }

    RecordParser createParser(Schema schema, Selection selection) {
        return new StepSequence(resolveValue(schema, selection, 0));
    }

    private List<AvroStep> resolveValue(Schema declared, Selection selection, int depth) {
        Schema schema = lenient ? AvroSchemas.removeIgnoredAnnotation(declared) : declared;
        Schema.Type type = schema.getType();
        if (type == Schema.Type.NULL) {
            return List.of(new CompositeSteps.Absent(selection));
        }
        if (type == Schema.Type.UNION) {
            return resolveUnion(schema.getTypes(), selection, depth);
        }
        ScalarKind kind = AvroSchemas.findScalarKind(schema);
        return switch (selection) {
            case Selection.Value(FieldReader reader)
            when kind != null && check.acceptsScalar(kind, selection) -> {
                long unitNanos = Objects.requireNonNullElse(
                        AvroSchemas.findUnitNanos(schema, reader.getColumn().type()), 1L);
                yield List.of(new ScalarStep(
                        schema, reader, EpochUnit.ofDeclared(reader.getColumn().type(), unitNanos)));
            }
            case Selection.Members(var members)
            when type == Schema.Type.RECORD -> resolveRecord(schema.getFields(), members, depth + 1);
            case Selection.Members(var members)
            when type == Schema.Type.MAP ->
                readRepeatedly(members.stream()
                        .map(member -> resolveItem(schema.getValueType(), member.step(), member.selection(), depth + 1))
                        .toList());
            case Selection.Elements(var elements)
            when type == Schema.Type.ARRAY ->
                readRepeatedly(elements.stream()
                        .map(element -> resolveItem(
                                schema.getElementType(),
                                new PathStep.Element(element.index()),
                                element.selection(),
                                depth + 1))
                        .toList());
            case Selection.EachElement(ArrayReader array, Selection element)
            when type == Schema.Type.ARRAY ->
                List.of(new CompositeSteps.EachElement(
                        array,
                        resolveValue(schema.getElementType(), element, depth + 1),
                        new SkipStep(schema.getElementType(), depth + 1, lenient).isEmpty()));
            default ->
                rejectValue(selection.createTypeError(
                        "Avro " + Objects.requireNonNullElse(AvroSchemas.findAnnotation(schema), type.getName())));
        };
    }

    private List<AvroStep> resolveUnion(List<Schema> types, Selection selection, int depth) {
        int valueBranch = findValueBranch(types);
        if (valueBranch >= 0) {
            return PresenceStep.guardSteps(
                    valueBranch, selection.listReaders(), resolveValue(types.get(valueBranch), selection, depth));
        }
        List<List<AvroStep>> branches = new ArrayList<>();
        List<SchemaCheck> alternatives = new ArrayList<>();
        for (Schema type : types) {
            SchemaCheck alternative = new SchemaCheck();
            branches.add(new AvroResolver(alternative, lenient).resolveValue(type, selection, depth));
            if (type.getType() != Schema.Type.NULL) {
                alternatives.add(alternative);
            }
        }
        check.addAlternatives(alternatives);
        return List.of(new CompositeSteps.Union(branches));
    }

    private List<AvroStep> resolveRecord(List<Schema.Field> fields, List<Selection.Member> members, int depth) {
        List<List<AvroStep>> steps = new ArrayList<>();
        Map<String, List<List<AvroStep>>> readsByField = new HashMap<>();
        for (Selection.Member member : members) {
            Schema.Field field;
            try {
                field = member.findField(
                        fields,
                        each -> Stream.concat(Stream.of(each.name()), each.aliases().stream())
                                .toList());
            } catch (InvalidRecordException ambiguity) {
                return rejectValue(ambiguity);
            }
            if (field == null) {
                check.addMissingField(
                        member, fields.stream().map(Schema.Field::name).toList());
                steps.add(List.of(new CompositeSteps.Absent(member.selection())));
            } else {
                readsByField
                        .computeIfAbsent(field.name(), _ -> new ArrayList<>())
                        .add(resolveField(field, member.selection(), depth));
            }
        }
        for (Schema.Field field : fields) {
            List<List<AvroStep>> reads = readsByField.get(field.name());
            steps.add(reads == null ? skipValue(field.schema(), depth) : readRepeatedly(reads));
        }
        return StepSequence.joinFields(steps);
    }

    /** An annotation on a field, instead of on its type, has no defined meaning, but shows that the bytes are not text. */
    private List<AvroStep> resolveField(Schema.Field field, Selection selection, int depth) {
        Schema schema = field.schema();
        String annotation = lenient ? null : AvroSchemas.findAnnotation(field);
        boolean hasPlainBytes = (schema.isUnion() ? schema.getTypes() : List.of(schema))
                .stream().anyMatch(type -> AvroSchemas.isBinary(type) && AvroSchemas.findAnnotation(type) == null);
        return annotation != null && hasPlainBytes
                ? rejectValue(selection.createTypeError(
                        "Avro bytes whose field, instead of its type, is annotated as " + annotation))
                : resolveValue(schema, selection, depth);
    }

    private List<AvroStep> resolveItem(Schema schema, PathStep step, Selection selection, int depth) {
        return List.of(new CompositeSteps.OneItem(
                step,
                new SkipStep(schema, depth, lenient),
                resolveValue(schema, selection, depth),
                new CompositeSteps.Absent(selection)));
    }

    private List<AvroStep> rejectValue(InvalidRecordException problem) {
        check.addProblem(problem);
        return List.of(new CompositeSteps.Mismatch(problem));
    }

    /** Returns steps that run each of {@code reads} on the same value. */
    private static List<AvroStep> readRepeatedly(List<List<AvroStep>> reads) {
        List<List<AvroStep>> steps = new ArrayList<>(reads);
        steps.subList(0, steps.size() - 1).replaceAll(read -> List.of(new CompositeSteps.Lookahead(read)));
        return StepSequence.joinFields(steps);
    }

    private List<AvroStep> skipValue(Schema schema, int depth) {
        int valueBranch = schema.isUnion() ? findValueBranch(schema.getTypes()) : -1;
        return valueBranch < 0
                ? List.of(new SkipStep(schema, depth, lenient))
                : PresenceStep.guardSteps(
                        valueBranch, List.of(), skipValue(schema.getTypes().get(valueBranch), depth));
    }

    /** Returns the index of T in {@code ["null", T]} or {@code [T, "null"]}, and -1 for any other union. */
    static int findValueBranch(List<Schema> types) {
        int nullBranch = types.stream().map(Schema::getType).toList().indexOf(Schema.Type.NULL);
        return types.size() == 2 && nullBranch >= 0 ? 1 - nullBranch : -1;
    }
}
