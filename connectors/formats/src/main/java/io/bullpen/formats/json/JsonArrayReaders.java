package io.bullpen.formats.json;

import io.bullpen.formats.ArrayReader;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.Selection;
import io.bullpen.formats.json.JsonValueReader.ContainerReader;
import java.util.Comparator;
import java.util.List;

/** Creates the readers of JSON arrays. {@code depth} containers enclose their elements. */
final class JsonArrayReaders {
    private JsonArrayReaders() {}

    static ContainerReader createReader(JsonScanner scanner, Selection.EachElement selection, int depth) {
        JsonValueReader element = new JsonValueReader(scanner, selection.selection(), depth);
        ArrayReader array = selection.array();
        return row -> {
            InvalidRecordException problem = null;
            array.beginArray(row);
            for (boolean first = true; scanner.findElement(first); first = false) {
                if (problem == null) {
                    problem = element.readValue(array.addElement(row));
                } else {
                    scanner.readValue(depth);
                }
            }
            return problem;
        };
    }

    static ContainerReader createReader(JsonScanner scanner, Selection.Elements selection, int depth) {
        List<Selection.Element> elements = selection.elements().stream()
                .sorted(Comparator.comparingInt(Selection.Element::index))
                .toList();
        int[] indexes = elements.stream().mapToInt(Selection.Element::index).toArray();
        JsonValueReader[] readers = elements.stream()
                .map(element -> new JsonValueReader(scanner, element.selection(), depth))
                .toArray(JsonValueReader[]::new);
        return row -> {
            InvalidRecordException problem = null;
            int next = 0;
            for (int index = 0; scanner.findElement(index == 0); index++) {
                int start = scanner.getIndex();
                while (problem == null && next < indexes.length && indexes[next] == index) {
                    scanner.setIndex(start);
                    problem = readers[next++].readValue(row);
                }
                if (scanner.getIndex() == start) {
                    scanner.readValue(depth);
                }
            }
            while (problem == null && next < indexes.length) {
                problem = readers[next++].storeNulls(row);
            }
            return problem;
        };
    }
}
