package io.bullpen.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cli.local.Role;
import io.bullpen.data.ArrayPool;
import io.bullpen.state.MemoryAccount;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class HeapMonitorTest {
    private static final int SURVIVAL_STATUS = 7;

    @ParameterizedTest
    @CsvSource({
        "1000, false, 1",
        "100000, false, 1",
        "100000, true," + SURVIVAL_STATUS,
        "14000000, false," + SURVIVAL_STATUS
    })
    void exitsOnlyIfASmallAllocationHasFailed(String arrayBytes, String usesBuffers, int expectedStatus)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(Role.WORKER.listJavaOptions());
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                "-Xmx32m",
                "-cp",
                System.getProperty("java.class.path"),
                HeapFiller.class.getName(),
                arrayBytes,
                usesBuffers));

        assertThat(new ProcessBuilder(command).start().waitFor()).isEqualTo(expectedStatus);
    }

    /** Fills the heap with arrays in a future, which hides the error, and exits once the monitor has seen a later collection. */
    static final class HeapFiller {
        static void main(String[] arguments) throws InterruptedException {
            MemoryAccount account = new MemoryAccount(1 << 20, 1);
            MemoryAccount.Reservation reservation = account.openReservation();
            HeapMonitor.monitorHeap(account);
            var _ = CompletableFuture.runAsync(
                    () -> fillHeap(Integer.parseInt(arguments[0]), Boolean.parseBoolean(arguments[1])), Runnable::run);

            // The first notification may still be that of the start.
            for (int round = 0; round < 3; round++) {
                account.reconcileWithHeap(0);
                System.gc();
                while (reservation.getFreeBytes() < reservation.getLimitBytes()) {
                    Thread.sleep(10);
                }
            }
            System.exit(SURVIVAL_STATUS);
        }

        private static void fillHeap(int arrayBytes, boolean usesBuffers) {
            for (Object[] chain = {}; ; ) {
                chain = new Object[] {
                    chain, usesBuffers ? ArrayPool.NONE.resizeArray(new byte[0], 0, arrayBytes) : new byte[arrayBytes]
                };
            }
        }
    }
}
