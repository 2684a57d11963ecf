package io.bullpen.catalog;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.InjectableValues;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import io.bullpen.data.Stored;
import io.bullpen.data.StoredEnums;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gives Jackson the names and defaults of {@link Stored}, so that the annotated modules do not depend on Jackson. */
@SuppressWarnings("serial")
final class StoredIntrospector extends JacksonAnnotationIntrospector {
    private StoredIntrospector() {}

    static void configureMapper(ObjectMapper mapper) {
        mapper.setAnnotationIntrospector(new StoredIntrospector());
        mapper.setInjectableValues(new DefaultParser(mapper));
    }

    @Override
    public @Nullable PropertyName findNameForSerialization(Annotated member) {
        Stored stored = member.getAnnotation(Stored.class);
        return stored == null ? super.findNameForSerialization(member) : PropertyName.construct(stored.value());
    }

    @Override
    public @Nullable PropertyName findNameForDeserialization(Annotated member) {
        Stored stored = member.getAnnotation(Stored.class);
        return stored == null ? super.findNameForDeserialization(member) : PropertyName.construct(stored.value());
    }

    @Override
    public @Nullable String findTypeName(AnnotatedClass type) {
        Stored stored = type.getAnnotation(Stored.class);
        return stored == null ? super.findTypeName(type) : stored.value();
    }

    @Override
    public String[] findEnumValues(MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, String[] names) {
        return Arrays.stream(constants)
                .map(constant -> StoredEnums.findName(constant).orElse(constant.name()))
                .toArray(String[]::new);
    }

    /** Jackson injects a constructor parameter that the input lacks. The ID of the injected value is its JSON. */
    @Override
    public JacksonInject.@Nullable Value findInjectableValue(AnnotatedMember member) {
        Stored stored = member.getAnnotation(Stored.class);
        return member instanceof AnnotatedParameter
                        && stored != null
                        && !stored.defaultJson().isEmpty()
                ? JacksonInject.Value.forId(stored.defaultJson()).withUseInput(true)
                : null;
    }

    private static final class DefaultParser extends InjectableValues.Std {
        private final ObjectMapper mapper;

        DefaultParser(ObjectMapper mapper) {
            this.mapper = mapper;
        }

        @Override
        public @Nullable Object findInjectableValue(
                DeserializationContext context,
                Object defaultJson,
                BeanProperty property,
                Object instance,
                Boolean optional,
                Boolean useInput)
                throws JsonMappingException {
            try {
                return mapper.readValue((String) defaultJson, property.getType());
            } catch (JsonProcessingException e) {
                throw JsonMappingException.from(context, "invalid defaultJson of " + property.getName(), e);
            }
        }
    }
}
