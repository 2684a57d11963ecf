package io.bullpen.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.ScalarFunction;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks every type that the catalog, a position or a checkpoint's index can contain. */
class StoredNamesTest {
    static Set<Class<?>> listStoredTypes() {
        Set<Class<?>> types = new LinkedHashSet<>();
        List.of(CatalogLog.Transaction.class, Catalog.class, SnapshotRows.Part.class, PositionLog.Progress.class)
                .forEach(root -> collectTypes(root, types));
        return types;
    }

    @Test
    void findsNestedTypes() {
        assertThat(listStoredTypes()).contains(ScalarFunction.class, Checkpoint.StateFile.class, SlotChanges.class);
    }

    @ParameterizedTest
    @MethodSource("listStoredTypes")
    void requiresDistinctExplicitNames(Class<?> type) {
        List<? extends AnnotatedElement> members = listMembers(type);
        assertThat(members)
                .filteredOn(member -> !member.isAnnotationPresent(Stored.class))
                .as("members of %s without @Stored", type.getName())
                .isEmpty();
        assertThat(members)
                .map(member -> member.getAnnotation(Stored.class).value())
                .doesNotHaveDuplicates();
    }

    private static List<? extends AnnotatedElement> listMembers(Class<?> type) {
        if (type.isEnum()) {
            return Arrays.stream(type.getFields()).filter(Field::isEnumConstant).toList();
        }
        assertThat(type.isRecord() || type.isSealed())
                .as("%s is a record, an enum or a sealed interface", type.getName())
                .isTrue();
        return type.isRecord() ? List.of(type.getRecordComponents()) : List.of(type.getPermittedSubclasses());
    }

    private static void collectTypes(Type type, Set<Class<?>> types) {
        if (type instanceof ParameterizedType generic) {
            collectTypes(generic.getRawType(), types);
            Arrays.stream(generic.getActualTypeArguments()).forEach(argument -> collectTypes(argument, types));
        } else if (type instanceof Class<?> own && own.getPackageName().startsWith("io.bullpen.") && types.add(own)) {
            if (own.isRecord()) {
                Arrays.stream(own.getRecordComponents()).forEach(field -> collectTypes(field.getGenericType(), types));
            } else if (own.isInterface() && own.isSealed()) {
                Arrays.stream(own.getPermittedSubclasses()).forEach(subtype -> collectTypes(subtype, types));
            }
        }
    }
}
