package io.bullpen.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the boundaries that Maven does not enforce, because it lets a module use its transitive dependencies. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.bullpen");

    @Test
    void keepsModulesFreeOfCycles() {
        slices().matching("io.bullpen.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void keepsPackagesFreeOfCycles() {
        slices().matching("io.bullpen.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void keepsReferenceIndependentOfEngine() {
        noClasses()
                .that()
                .resideInAPackage("io.bullpen.reference..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(listPackages("functions planner state runtime exchange formats dataflow"))
                .check(CLASSES);
    }

    @ParameterizedTest
    @CsvSource({
        "org.apache.calcite.., sql",
        "org.apache.kafka.clients.., kafka broker benchmark",
        "org.h2.., session",
        "software.amazon.awssdk.., storage",
        "picocli.., cli"
    })
    void confinesLibraryToItsModules(String libraryPackage, String modules) {
        noClasses()
                .that()
                .resideOutsideOfPackages(listPackages(modules))
                .should()
                .dependOnClassesThat()
                .resideInAPackage(libraryPackage)
                .check(CLASSES);
    }

    @Test
    void keepsThreadsAndClocksOutOfSimulatedCode() {
        noClasses()
                .that()
                .resideInAnyPackage(listPackages("functions planner state runtime formats catalog dataflow cluster"))
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Executors.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .check(CLASSES);
    }

    private static String[] listPackages(String modules) {
        return Arrays.stream(modules.split(" "))
                .map(module -> "io.bullpen." + module + "..")
                .toArray(String[]::new);
    }
}
