package io.bullpen.simulation;

import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.LogWriter;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** Runs the simulator inside each call of a log, because a session blocks the test's thread. Samplers call from other threads. */
public record SynchronousLog(Simulator simulator, Consumer<String> callListener) {
    public LogService wrapService(LogService log) {
        return makeSynchronous(LogService.class, log);
    }

    private <T> T makeSynchronous(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    callListener.accept(method.getName());
                    synchronized (simulator) {
                        Object result = method.invoke(target, arguments);
                        if (result instanceof CompletableFuture<?> future) {
                            simulator.runUntil(future::isDone, 60_000);
                            if (future.state() == Future.State.SUCCESS
                                    && future.resultNow() instanceof LogWriter writer) {
                                return CompletableFuture.completedFuture(makeSynchronous(LogWriter.class, writer));
                            }
                        }
                        return result instanceof LogReader reader ? makeSynchronous(LogReader.class, reader) : result;
                    }
                }));
    }
}
