package io.bullpen.formats.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bullpen.formats.ArrayReader;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.ScalarKind;
import io.bullpen.formats.SchemaCheck;
import io.bullpen.formats.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Matches a message type to the selected paths by name and type, and returns the reader of its values. */
final class ProtobufResolver {
    private final SchemaCheck check;

    ProtobufResolver(SchemaCheck check) {
        this.check = check;
    }

    RecordParser createParser(Descriptor message, Selection selection) {
        ValueReader reader = resolveMessage(message, selection);
        return (source, start, end, row) -> reader.readValue(source, WireCursor.toRange(start, end), row);
    }

    private ValueReader resolveMessage(Descriptor message, Selection selection) {
        FieldDescriptor wrapped = WellKnownTypes.findWrappedField(message);
        ScalarKind kind = WellKnownTypes.findScalarKind(message);
        if (wrapped != null) {
            MessageIndex index = new MessageIndex();
            return new MessageReader(index, List.of(resolveSingular(index, wrapped, selection)), List.of());
        }
        return switch (selection) {
            case Selection.Value(FieldReader reader)
            when kind != null && check.acceptsScalar(kind, selection) -> WellKnownTypes.createReader(message, reader);
            case Selection.Members(var members) when kind == null -> resolveMembers(message.getFields(), members);
            default -> rejectValue(selection.createTypeError("Protobuf message " + message.getFullName()));
        };
    }

    private ValueReader resolveMembers(List<FieldDescriptor> fields, List<Selection.Member> members) {
        MessageIndex index = new MessageIndex();
        List<SingularField> singularFields = new ArrayList<>();
        List<ValueReader> otherFields = new ArrayList<>();
        for (Selection.Member member : members) {
            FieldDescriptor field;
            try {
                field = member.findField(fields, each -> List.of(each.getName()));
            } catch (InvalidRecordException ambiguity) {
                return rejectValue(ambiguity);
            }
            if (field == null) {
                check.addMissingField(
                        member, fields.stream().map(FieldDescriptor::getName).toList());
                otherFields.add(storeNulls(member.selection()));
            } else if (field.isRepeated()) {
                otherFields.addAll(resolveRepeated(field, member.selection()));
            } else {
                singularFields.add(resolveSingular(index, field, member.selection()));
            }
        }
        return new MessageReader(index, singularFields, otherFields);
    }

    /** An absent field is NULL if the writer can tell it from the default value, and the schema declares no default. */
    private SingularField resolveSingular(MessageIndex index, FieldDescriptor field, Selection selection) {
        ValueReader present = resolveValue(field, selection);
        return new SingularField(
                index,
                field,
                present,
                field.hasPresence() && !field.hasDefaultValue()
                        ? storeNulls(selection)
                        : ScalarReader.readDefault(field, present));
    }

    private List<ValueReader> resolveRepeated(FieldDescriptor field, Selection selection) {
        return switch (selection) {
            case Selection.EachElement(ArrayReader array, Selection element) ->
                List.of(RepeatedField.readEachElement(field, array, resolveValue(field, element)));
            case Selection.Elements(var elements) ->
                elements.stream()
                        .map(element -> RepeatedField.readOneElement(
                                field,
                                element.index(),
                                resolveValue(field, element.selection()),
                                storeNulls(element.selection())))
                        .toList();
            default -> List.of(rejectValue(selection.createTypeError("a repeated Protobuf field")));
        };
    }

    private ValueReader resolveValue(FieldDescriptor field, Selection selection) {
        if (field.getType() == FieldDescriptor.Type.MESSAGE) {
            return resolveMessage(field.getMessageType(), selection);
        }
        FieldReader reader = selection.listReaders().getFirst();
        ScalarKind kind =
                ScalarReader.findScalarKind(field, reader.getColumn().type().kind());
        return kind != null && check.acceptsScalar(kind, selection)
                ? new ScalarReader(field, reader)
                : rejectValue(selection.createTypeError(
                        "Protobuf " + field.getType().name().toLowerCase(Locale.ROOT)));
    }

    private ValueReader rejectValue(InvalidRecordException problem) {
        check.addProblem(problem);
        return (_, _, _) -> {
            throw problem;
        };
    }

    private static ValueReader storeNulls(Selection selection) {
        FieldReader[] readers = selection.listReaders().toArray(FieldReader[]::new);
        return (_, _, row) -> FieldReader.storeNulls(readers, row);
    }
}
