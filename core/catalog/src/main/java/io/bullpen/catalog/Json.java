package io.bullpen.catalog;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Stored;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Converts records to and from JSON. A value of a sealed type is tagged with the name of its class. A {@link Stored}
 * annotation replaces a Java name.
 */
public final class Json {
    private final ObjectMapper mapper = new ObjectMapper()
            .setVisibility(PropertyAccessor.GETTER, JsonAutoDetect.Visibility.NONE)
            .setVisibility(PropertyAccessor.IS_GETTER, JsonAutoDetect.Visibility.NONE)
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY);

    public Json(Class<?>... sealedTypes) {
        StoredIntrospector.configureMapper(mapper);
        for (Class<?> type : sealedTypes) {
            mapper.addMixIn(type, Tagged.class)
                    .registerSubtypes(streamImplementations(type).toArray(Class<?>[]::new));
        }
    }

    /** Returns a converter that refuses input in which a field without a {@link Stored#defaultJson} is missing. */
    public static Json forStoredData(Class<?>... sealedTypes) {
        Json json = new Json(sealedTypes);
        json.mapper.enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);
        return json;
    }

    public ByteSlice encodeValue(Object value) {
        try {
            return ByteSlice.of(mapper.writeValueAsBytes(value));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public <T> T decodeValue(ByteSlice bytes, Class<T> type) {
        try {
            return mapper.readValue(bytes.array(), bytes.offset(), bytes.length(), type);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static Stream<Class<?>> streamImplementations(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(Json::streamImplementations)
                : Stream.of(type);
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    private interface Tagged {}
}
