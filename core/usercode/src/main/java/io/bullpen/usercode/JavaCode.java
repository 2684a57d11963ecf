package io.bullpen.usercode;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The JARs and routines that this process has seen in a catalog or a statement. Their keys are hashes, so all clusters and threads can share them. */
public final class JavaCode {
    private static final Map<String, JarLoader> LOADERS_BY_HASH = new ConcurrentHashMap<>();
    private static final Map<Long, JavaRoutine> ROUTINES_BY_ID = new ConcurrentHashMap<>();
    private static final Map<Long, JavaMethod> METHODS_BY_ID = new ConcurrentHashMap<>();

    private JavaCode() {}

    /** Returns the hash of {@code jar}. */
    public static String addJar(byte[] jar) {
        String hash = computeHash(jar);
        LOADERS_BY_HASH.computeIfAbsent(hash, _ -> new JarLoader(jar));
        return hash;
    }

    public static byte[] getJar(String hash) {
        return Objects.requireNonNull(LOADERS_BY_HASH.get(hash)).getJar();
    }

    /** Returns the ID of {@code routine}, whose JAR has been added. It loads no class. */
    public static long addRoutine(JavaRoutine routine) {
        long id = routine.computeId();
        ROUTINES_BY_ID.putIfAbsent(id, routine);
        return id;
    }

    public static JavaRoutine getRoutine(long id) {
        return Objects.requireNonNull(ROUTINES_BY_ID.get(id), () -> "the catalog has no Java function with ID " + id);
    }

    /** Throws a {@code QueryException} if the JAR lacks the method. It runs none of the JAR's code. */
    public static JavaMethod resolveMethod(long id) {
        return METHODS_BY_ID.computeIfAbsent(id, _ -> {
            JavaRoutine routine = getRoutine(id);
            return new JavaMethod(routine, Objects.requireNonNull(LOADERS_BY_HASH.get(routine.jarHash())));
        });
    }

    static String computeHash(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException failure) {
            throw new IllegalStateException(failure);
        }
    }
}
