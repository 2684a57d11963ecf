package io.bullpen.usercode;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls a {@link JavaRoutine}, and repeats a sample of the calls to find different results for equal input. Any thread may use it. */
public final class JavaMethod {
    private static final int INITIAL_SAMPLE_COUNT = 32;

    /** Is prime, so that functions which a thread calls in turn are all sampled. */
    private static final int SAMPLE_INTERVAL = 1021;

    private final JavaRoutine routine;
    private final MethodHandle handle;
    private final AtomicInteger sampleCount = new AtomicInteger();

    /** Is repeated with each later sample, because a result that depends on the clock is equal in consecutive calls. */
    private volatile @Nullable Sample previousSample;

    private record Sample(double[] oldState, Object[] arguments, double[] newState, Object result) {}

    JavaMethod(JavaRoutine routine, ClassLoader loader) {
        this.routine = routine;
        List<Class<?>> parameters = new ArrayList<>(routine.isAggregate() ? List.of(double[].class) : List.of());
        routine.parameterTypes().forEach(type -> parameters.add(JavaValues.getJavaClass(type)));
        MethodType type = MethodType.methodType(JavaValues.getJavaClass(routine.resultType()), parameters);
        int dotIndex = routine.method().lastIndexOf('.');
        String className = routine.method().substring(0, Math.max(0, dotIndex));
        String methodName = routine.method().substring(dotIndex + 1);
        try {
            Class<?> owner = Class.forName(className, false, loader);
            if (!loader.equals(owner.getClassLoader())) {
                throw new ClassNotFoundException(className);
            }
            handle = MethodHandles.publicLookup()
                    .findStatic(owner, methodName, type)
                    .asType(type.generic())
                    .asSpreader(Object[].class, parameters.size());
        } catch (ClassNotFoundException _) {
            throw createError("its JAR has no class \"%s\"; write AS 'package.Class.method'".formatted(className));
        } catch (ReflectiveOperationException | LinkageError | UncheckedIOException failure) {
            String signature = parameters.stream().map(Class::getSimpleName).collect(Collectors.joining(", "));
            throw createError(
                    "its JAR needs a public class \"%s\" with the method public static %s %s(%s), for Java %d at most: %s"
                            .formatted(
                                    className,
                                    type.returnType().getSimpleName(),
                                    methodName,
                                    signature,
                                    Runtime.version().feature(),
                                    failure));
        }
    }

    /** Returns the state of a key that has had no row. That of a scalar function is empty. */
    public double[] createState() {
        return new double[routine.stateLength()];
    }

    public int getParameterCount() {
        return routine.parameterTypes().size();
    }

    /**
     * Returns the boxed result for the boxed {@code arguments}, of which none is NULL, and updates {@code state}. An exception
     * gives an {@link EvaluationError}. Throws a {@link QueryException} if the method hangs, throws an {@link Error} or is not deterministic.
     */
    public Object computeResult(double[] state, Object[] arguments) {
        CallMonitor monitor = CallMonitor.getCurrent();
        if (sampleCount.getPlain() >= INITIAL_SAMPLE_COUNT && monitor.getCallCount() % SAMPLE_INTERVAL != 0) {
            return callMethod(monitor, state, arguments);
        }
        double[] oldState = state.clone();
        Object result = callMethod(monitor, state, arguments);
        Sample sample = new Sample(oldState, arguments.clone(), state.clone(), result);
        Sample previous = previousSample;
        repeatSample(monitor, sample);
        if (previous != null) {
            repeatSample(monitor, previous);
        }
        if (previous == null || sampleCount.get() >= INITIAL_SAMPLE_COUNT) {
            previousSample = sample;
        }
        sampleCount.updateAndGet(count -> Math.min(count + 1, INITIAL_SAMPLE_COUNT));
        return result;
    }

    private void repeatSample(CallMonitor monitor, Sample sample) {
        double[] state = sample.oldState().clone();
        if (!callMethod(monitor, state, sample.arguments()).equals(sample.result())
                || !Arrays.equals(state, sample.newState())) {
            // The values may come from a table that the reader of this message cannot read.
            throw createError(
                    "it gave different results for equal input; use no clock, random number or mutable static field");
        }
    }

    private Object callMethod(CallMonitor monitor, double[] state, Object[] arguments) {
        int firstIndex = routine.isAggregate() ? 1 : 0;
        Object[] values = new Object[firstIndex + getParameterCount()];
        if (routine.isAggregate()) {
            values[0] = state;
        }
        for (int index = firstIndex; index < values.length; index++) {
            values[index] = JavaValues.toJava(
                    arguments[index - firstIndex], routine.parameterTypes().get(index - firstIndex));
        }
        Object result = null;
        Throwable failure = null;
        monitor.beginCall();
        try {
            result = (Object) handle.invokeExact(values);
        } catch (Throwable thrown) {
            failure = thrown;
        }
        if (!monitor.endCall()) {
            throw createError("one call did not return within a second");
        }
        // An error can depend on the thread or the process, so a replay need not repeat it.
        if (failure instanceof Error) {
            throw createError("it threw " + failure);
        }
        return failure == null ? JavaValues.toSql(result, routine.resultType()) : EvaluationError.INVALID_ARGUMENT;
    }

    private QueryException createError(String problem) {
        return new QueryException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "Java function \"%s\" cannot be used: %s".formatted(routine.name(), problem));
    }
}
