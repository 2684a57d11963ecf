package io.bullpen.formats.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.bullpen.formats.ArrayReader;
import io.bullpen.formats.FieldReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordParser;
import io.bullpen.formats.RecordScan;
import io.bullpen.formats.ScalarKind;
import io.bullpen.formats.SchemaCheck;
import io.bullpen.formats.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Matches a message type to the selected paths by name and type, and returns the reader of its values. */
final class ProtobufResolver {
    /** Keeps a generated method small enough for the JIT compiler. */
    private static final int MAX_ORDERED_FIELDS = 64;

    private final SchemaCheck check;
    private final boolean lenient;

    /** True if the readers may fail on a valid message whose fields are repeated or out of order. */
    private final boolean assumesOrder;

    ProtobufResolver(SchemaCheck check, boolean lenient) {
        this(check, lenient, false);
    }

    private ProtobufResolver(SchemaCheck check, boolean lenient, boolean assumesOrder) {
        this.lenient = lenient;
        this.check = check;
        this.assumesOrder = assumesOrder;
    }

    /** Serializers write fields in order, so the parser first tries generated code that relies on that. */
    RecordParser createParser(Descriptor message, Selection selection) {
        WireValueReader general = resolveMessage(message, selection);
        WireValueReader ordered =
                new ProtobufResolver(new SchemaCheck(), lenient, true).resolveMessage(message, selection);
        FieldReader[] readers = selection.listReaders().toArray(FieldReader[]::new);
        RecordScan.Step scanStep = ordered.createScan();
        return new RecordParser() {
            @Override
            public void parseRecord(byte[] source, int start, int end, int row) throws InvalidRecordException {
                try {
                    ordered.readValue(source, WireCursor.toRange(start, end), row);
                } catch (InvalidRecordException _) {
                    for (FieldReader reader : readers) {
                        reader.clearNull(row);
                    }
                    general.readValue(source, WireCursor.toRange(start, end), row);
                }
            }

            @Override
            public boolean tryScanRecords(RecordScan scan, boolean expectsNewLayout) {
                if (scanStep != null) {
                    scanStep.scanFields(scan);
                }
                return scanStep != null;
            }
        };
    }

    private WireValueReader resolveMessage(Descriptor message, Selection selection) {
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

    private WireValueReader resolveMembers(List<FieldDescriptor> fields, List<Selection.Member> members) {
        MessageIndex index = new MessageIndex();
        List<SingularField> singularFields = new ArrayList<>();
        List<WireValueReader> otherFields = new ArrayList<>();
        boolean hasRepeatedField = false;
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
            } else if (!lenient && WellKnownTypes.hasUndefinedType(field)) {
                // A descriptor need not tell a message from an enum, so not even the presence of the field is known.
                return rejectValue(member.selection()
                        .createTypeError("Protobuf type %s, which the schema does not define"
                                .formatted(field.toProto().getTypeName())));
            } else if (field.isRepeated()) {
                hasRepeatedField = true;
                otherFields.addAll(resolveRepeated(field, member.selection()));
            } else {
                singularFields.add(resolveSingular(index, field, member.selection()));
            }
        }
        return assumesOrder
                        && !hasRepeatedField
                        && singularFields.size() <= MAX_ORDERED_FIELDS
                        && SingularField.areIndependent(singularFields)
                ? combineReaders(SingularField.createOrderedReader(singularFields), otherFields)
                : new MessageReader(index, singularFields, otherFields);
    }

    private static WireValueReader combineReaders(WireValueReader first, List<WireValueReader> others) {
        WireValueReader[] readers =
                Stream.concat(Stream.of(first), others.stream()).toArray(WireValueReader[]::new);
        return others.isEmpty()
                ? first
                : (source, value, row) -> {
                    for (WireValueReader reader : readers) {
                        reader.readValue(source, value, row);
                    }
                };
    }

    /** An absent field is NULL if the writer can tell it from the default value, and the schema declares no default. */
    private SingularField resolveSingular(MessageIndex index, FieldDescriptor field, Selection selection) {
        WireValueReader present = resolveValue(field, selection);
        return new SingularField(
                index,
                field,
                selection,
                present,
                field.hasPresence() && !field.hasDefaultValue()
                        ? storeNulls(selection)
                        : ScalarReader.readDefault(field, present));
    }

    private List<WireValueReader> resolveRepeated(FieldDescriptor field, Selection selection) {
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

    private WireValueReader resolveValue(FieldDescriptor field, Selection selection) {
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

    private WireValueReader rejectValue(InvalidRecordException problem) {
        check.addProblem(problem);
        return (_, _, _) -> {
            throw problem;
        };
    }

    private static WireValueReader storeNulls(Selection selection) {
        FieldReader[] readers = selection.listReaders().toArray(FieldReader[]::new);
        return (_, _, row) -> FieldReader.storeNulls(readers, row);
    }
}
