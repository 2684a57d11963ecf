package io.bullpen.state;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The calls of the operating system for one region of addresses, whose pages take physical memory once they are touched. */
final class VirtualMemory {
    static final long REGION_BYTES = 1L << 40;

    private static final long HUGE_PAGE_BYTES = 2 << 20;
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = LINUX ? 0x4022 : 0x1042;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    private static final MethodHandle MMAP = findFunction(
            "mmap", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
    private static final MethodHandle MADVISE =
            findFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private VirtualMemory() {}

    static MemorySegment reserveRegion() {
        long byteCount = REGION_BYTES + HUGE_PAGE_BYTES;
        MemorySegment start;
        try {
            start = (MemorySegment) MMAP.invokeExact(
                    MemorySegment.NULL, byteCount, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call mmap", failure);
        }
        if (start.address() == -1) {
            throw new IllegalStateException(
                    "cannot reserve %d bytes of virtual addresses for state; remove ulimit -v, and set vm.overcommit_memory to 0"
                            .formatted(byteCount));
        }
        MemorySegment region =
                start.reinterpret(byteCount).asSlice(-start.address() & (HUGE_PAGE_BYTES - 1), REGION_BYTES);
        if (LINUX) {
            adviseKernel(region, MADV_HUGEPAGE);
        }
        return region;
    }

    /** Returns the physical memory of {@code range} to the operating system. */
    static void discardRange(MemorySegment range) {
        adviseKernel(range, MADV_DONTNEED);
    }

    /** Advice that the kernel refuses costs only speed or memory. */
    private static void adviseKernel(MemorySegment range, int advice) {
        try {
            int _ = (int) MADVISE.invokeExact(range, range.byteSize(), advice);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call madvise", failure);
        }
    }

    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
