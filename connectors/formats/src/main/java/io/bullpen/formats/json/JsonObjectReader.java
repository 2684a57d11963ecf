package io.bullpen.formats.json;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Hashing;
import io.bullpen.data.StringDictionary;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.RecordScan;
import io.bullpen.formats.Selection;
import io.bullpen.formats.Utf8;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a JSON object by matching its names to the selected members. */
final class JsonObjectReader implements JsonValueReader.ContainerReader {
    private static final JsonMember[] NO_MEMBERS = {};
    /** After each selected name, this many successive members have their own prediction. */
    private static final int PREDICTIONS_PER_NAME = 16;

    private final JsonScanner scanner;
    private final int depth;
    private final JsonMember[] members;
    private final MemberPrediction[] predictions;
    private final StringDictionary foldedNames = new StringDictionary();
    private final ByteWriter foldedName = new ByteWriter();
    /** The members of each code in {@link #foldedNames}. */
    private final JsonMember[][] membersByName;

    /** {@code depth} containers enclose the values of the members. */
    JsonObjectReader(JsonScanner scanner, Selection.Members selection, int depth) {
        this.scanner = scanner;
        this.depth = depth;
        members = new JsonMember[selection.members().size()];
        membersByName = new JsonMember[members.length][];
        Arrays.fill(membersByName, NO_MEMBERS);
        for (int i = 0; i < members.length; i++) {
            Selection.Member member = selection.members().get(i);
            members[i] = new JsonMember(member, new JsonValueReader(scanner, member.selection(), depth));
            int code = foldedNames.intern(Utf8.foldCase(member.step().name()));
            membersByName[code] = Stream.concat(Arrays.stream(membersByName[code]), Stream.of(members[i]))
                    .toArray(JsonMember[]::new);
        }
        predictions = new MemberPrediction[(members.length + 1) * PREDICTIONS_PER_NAME];
        Arrays.setAll(predictions, _ -> new MemberPrediction());
    }

    @Override
    public @Nullable InvalidRecordException readContainer(int row) throws InvalidRecordException {
        for (JsonMember member : members) {
            member.beginObject();
        }
        readMembers(scanner.getSource(), scanner.getEnd(), row);
        for (JsonMember member : members) {
            InvalidRecordException problem = member.finishObject(row);
            if (problem != null) {
                return problem;
            }
        }
        return null;
    }

    /** Adds the object at the scanner's position to {@code layout}. It fails if a name selects several members, or one again. */
    void describeMembers(JsonLayout layout) throws InvalidRecordException {
        Set<JsonMember> missingMembers = new LinkedHashSet<>(List.of(members));
        for (boolean first = true; scanner.readMemberName(first); first = false) {
            int code = findNameCode();
            JsonMember[] candidates = code >= 0 ? membersByName[code] : NO_MEMBERS;
            if (candidates.length > 1) {
                throw InvalidRecordException.ofOtherLayout();
            } else if (candidates.length == 0 || !candidates[0].acceptsName(hashName())) {
                layout.addValue(depth, RecordScan.Kernel.NONE, this::skipValue);
            } else if (missingMembers.remove(candidates[0])) {
                candidates[0].describeValue(layout, depth, (byte) scanner.peekToken());
            } else {
                throw InvalidRecordException.ofOtherLayout();
            }
        }
        missingMembers.forEach(member -> member.describeAbsence(layout));
    }

    private int skipValue(byte[] source, int start, int end, int row) throws InvalidRecordException {
        scanner.openValue(source, start, end);
        scanner.readValue(depth);
        return scanner.getIndex();
    }

    private void readMembers(byte[] source, int end, int row) throws InvalidRecordException {
        int predictionIndex = 0;
        int index = scanner.getIndex();
        while (true) {
            MemberPrediction prediction = predictions[predictionIndex];
            if (prediction.matchesInput(source, index, end)) {
                index += prediction.getLength();
            } else if (predictionIndex > 0 && index < end && source[index] == '}') {
                scanner.setIndex(index + 1);
                return;
            } else {
                scanner.setIndex(index);
                if (!scanner.readMemberName(predictionIndex == 0)) {
                    return;
                }
                predictName(prediction, index);
                index = scanner.getIndex();
            }
            int code = prediction.getNameCode();
            JsonMember scalarMember = prediction.getScalarMember();
            int next = scalarMember == null ? -1 : scalarMember.tryReadScalar(source, index, end, row);
            index = next >= 0
                    ? next
                    : readValue(code >= 0 ? membersByName[code] : NO_MEMBERS, prediction.getNameHash(), index, row);
            if (code >= 0) {
                predictionIndex = (code + 1) * PREDICTIONS_PER_NAME;
            } else if ((predictionIndex + 1) % PREDICTIONS_PER_NAME != 0) {
                predictionIndex++;
            }
        }
    }

    /** Returns the index after the value at {@code start}. */
    private int readValue(JsonMember[] candidates, long nameHash, int start, int row) throws InvalidRecordException {
        scanner.setIndex(start);
        for (JsonMember candidate : candidates) {
            scanner.setIndex(start);
            candidate.offerValue(nameHash, row);
        }
        if (scanner.getIndex() == start) {
            scanner.readValue(depth);
        }
        return scanner.getIndex();
    }

    private int findNameCode() {
        int length = scanner.getTextEnd() - scanner.getTextStart();
        Utf8.foldCase(scanner.getTextBytes(), scanner.getTextStart(), length, foldedName.reserve(length));
        return foldedNames.findCode(foldedName.getArray(), 0, length);
    }

    private long hashName() {
        return Hashing.hashBytes(
                scanner.getTextBytes(), scanner.getTextStart(), scanner.getTextEnd() - scanner.getTextStart());
    }

    private void predictName(MemberPrediction prediction, int start) {
        int code = findNameCode();
        long nameHash = hashName();
        boolean scalar = code >= 0 && membersByName[code].length == 1 && membersByName[code][0].isScalarNamed(nameHash);
        prediction.recordMember(
                scanner.getSource(), start, scanner.getIndex(), code, nameHash, scalar ? membersByName[code][0] : null);
    }
}
