package io.bullpen.broker.wal;

import java.lang.reflect.Field;

/** A field of a Kafka class that has no accessor. With a Kafka version that lacks it, the broker does not start. */
final class PrivateField<O, V> {
    private final Field field;

    PrivateField(Class<O> owner, String name) {
        try {
            field = owner.getDeclaredField(name);
        } catch (NoSuchFieldException e) {
            throw new LinkageError(owner.getName() + " has no field " + name, e);
        }
        field.setAccessible(true);
    }

    @SuppressWarnings("unchecked")
    V getValue(O owner) {
        try {
            return (V) field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot read " + field, e);
        }
    }

    void setValue(O owner, V value) {
        try {
            field.set(owner, value);
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot write " + field, e);
        }
    }
}
