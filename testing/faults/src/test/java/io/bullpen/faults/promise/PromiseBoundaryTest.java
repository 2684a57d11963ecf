package io.bullpen.faults.promise;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The tests of this package send SQL, records and faults, and read topics and status columns. So a redesign leaves them unchanged. */
class PromiseBoundaryTest {
    @Test
    void usesNoInternalType() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(Stream.of(
                                "catalog cluster dataflow exchange lifecycle plan planner runtime session state statistics"
                                        .split(" "))
                        .map("io.bullpen.%s.."::formatted)
                        .toArray(String[]::new))
                .check(new ClassFileImporter().importPackagesOf(PromiseBoundaryTest.class));
    }
}
