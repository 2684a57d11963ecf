package io.bullpen.usercode;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/** Loads the classes of a JAR in memory, which see only the JDK. Each method and loop gets a check by which {@link CallMonitor} can end it. */
final class JarLoader extends ClassLoader {
    private static final int MAX_EXPANDED_BYTES = 128 << 20;
    private static final ClassDesc MONITOR = ClassDesc.of(CallMonitor.class.getName());

    private final byte[] jar;
    private @Nullable Map<String, byte[]> filesByName;

    JarLoader(byte[] jar) {
        super(getPlatformClassLoader());
        this.jar = jar;
    }

    byte[] getJar() {
        return jar;
    }

    @Override
    public @Nullable InputStream getResourceAsStream(String name) {
        byte[] file = getFiles().get(name);
        return file == null ? super.getResourceAsStream(name) : new ByteArrayInputStream(file);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (name.equals(CallMonitor.class.getName())) {
            return CallMonitor.class;
        }
        byte[] file = getFiles().get(name.replace('.', '/') + ".class");
        if (file == null) {
            throw new ClassNotFoundException(name);
        }
        ClassFile format =
                ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(this)));
        try {
            byte[] checked = format.transformClass(
                    format.parse(file),
                    ClassTransform.transformingMethodBodies(CodeTransform.ofStateful(CheckInserter::new)));
            return defineClass(name, checked, 0, checked.length);
        } catch (IllegalArgumentException failure) {
            throw new ClassFormatError("%s: %s".formatted(name, failure.getMessage()));
        }
    }

    private synchronized Map<String, byte[]> getFiles() {
        if (filesByName == null) {
            Map<String, byte[]> files = new HashMap<>();
            try (var input = new ZipInputStream(new ByteArrayInputStream(jar))) {
                int remainingBytes = MAX_EXPANDED_BYTES;
                for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                    byte[] file = input.readNBytes(remainingBytes);
                    remainingBytes -= file.length;
                    if (remainingBytes == 0) {
                        throw new IOException("its files exceed %d MiB".formatted(MAX_EXPANDED_BYTES >> 20));
                    }
                    files.put(entry.getName(), file);
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
            filesByName = files;
        }
        return filesByName;
    }

    /** Inserts the check at the start of a method, and before each backward branch. */
    private static final class CheckInserter implements CodeTransform {
        private final Set<Label> earlierLabels = new HashSet<>();

        @Override
        public void atStart(CodeBuilder builder) {
            builder.invokestatic(MONITOR, "checkAborted", ConstantDescs.MTD_void);
        }

        @Override
        public void accept(CodeBuilder builder, CodeElement element) {
            if (element instanceof LabelTarget target) {
                earlierLabels.add(target.label());
            } else if (element instanceof BranchInstruction branch && earlierLabels.contains(branch.target())) {
                atStart(builder);
            }
            builder.with(element);
        }
    }
}
