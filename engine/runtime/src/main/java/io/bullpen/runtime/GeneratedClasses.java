package io.bullpen.runtime;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Implements an interface {@code T} that has one method, with one stateless hidden class per shape {@code S}. All
 * queries and tasks of the process share an instance, so the JIT compiler compiles each shape once.
 */
public final class GeneratedClasses<S, T> {
    /** At this size the cache is emptied. A class is unloaded once no plan uses it. */
    private static final int MAX_CACHED_INSTANCES = 4096;

    private final Map<S, T> instances = new ConcurrentHashMap<>();
    private final MethodHandles.Lookup lookup;
    private final Class<T> type;
    private final BiConsumer<CodeBuilder, S> bodyEmitter;

    /** The classes are defined in the package of {@code type}, to which {@code lookup} must belong. */
    public GeneratedClasses(MethodHandles.Lookup lookup, Class<T> type, BiConsumer<CodeBuilder, S> bodyEmitter) {
        this.lookup = lookup;
        this.type = type;
        this.bodyEmitter = bodyEmitter;
    }

    public T getInstance(S shape) {
        if (instances.size() >= MAX_CACHED_INSTANCES) {
            instances.clear();
        }
        return instances.computeIfAbsent(shape, this::createInstance);
    }

    private T createInstance(S shape) {
        Method method = Arrays.stream(type.getMethods())
                .filter(each -> Modifier.isAbstract(each.getModifiers()))
                .findFirst()
                .orElseThrow();
        var signature = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                .describeConstable()
                .orElseThrow();
        byte[] classFile = ClassFile.of().build(ClassDesc.of(type.getName() + "$Generated"), builder -> {
            builder.withInterfaceSymbols(ClassDesc.of(type.getName()));
            builder.withMethodBody(INIT_NAME, MTD_void, ClassFile.ACC_PUBLIC, GeneratedClasses::emitConstructor);
            builder.withMethodBody(
                    method.getName(), signature, ClassFile.ACC_PUBLIC, code -> bodyEmitter.accept(code, shape));
        });
        try {
            return lookup.defineHiddenClass(classFile, true)
                    .lookupClass()
                    .asSubclass(type)
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot load the generated %s of %s".formatted(type.getSimpleName(), shape), e);
        }
    }

    private static void emitConstructor(CodeBuilder code) {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_();
    }
}
