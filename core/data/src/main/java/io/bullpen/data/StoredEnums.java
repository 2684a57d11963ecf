package io.bullpen.data;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Looks up the {@link Stored} names of enum constants. */
public final class StoredEnums {
    private static final ClassValue<List<Optional<String>>> NAMES_BY_ORDINAL = new ClassValue<>() {
        @Override
        protected List<Optional<String>> computeValue(Class<?> type) {
            return Arrays.stream(type.getEnumConstants())
                    .map(constant -> readAnnotation(type, (Enum<?>) constant))
                    .toList();
        }
    };

    private StoredEnums() {}

    @SuppressWarnings("EnumOrdinal") // The ordinal only indexes a cache.
    public static Optional<String> findName(Enum<?> constant) {
        return NAMES_BY_ORDINAL.get(constant.getDeclaringClass()).get(constant.ordinal());
    }

    /** Returns the stored name of {@code constant}, which must have one. */
    public static String getName(Enum<?> constant) {
        return findName(constant).orElseThrow(() -> new IllegalArgumentException(constant + " has no stored name"));
    }

    private static Optional<String> readAnnotation(Class<?> type, Enum<?> constant) {
        try {
            return Optional.ofNullable(type.getField(constant.name()).getAnnotation(Stored.class))
                    .map(Stored::value);
        } catch (NoSuchFieldException e) {
            throw new LinkageError("every enum constant is a public field", e);
        }
    }
}
