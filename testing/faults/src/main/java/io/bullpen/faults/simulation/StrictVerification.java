package io.bullpen.faults.simulation;

import io.bullpen.reference.verification.VerificationReport;
import java.util.List;
import java.util.stream.Stream;

/** {@code verify} only names output that it skips because of retention. No simulated output expires, so that is a failure here. */
public final class StrictVerification {
    private StrictVerification() {}

    /** Returns the differences of {@code report}, and its sentences about records that are no longer retained. */
    public static List<String> listFailures(VerificationReport report) {
        return Stream.concat(
                        report.differences().stream(),
                        Stream.concat(report.comparisonErrors().stream(), report.omissions().stream())
                                .filter(sentence -> sentence.contains("no longer retained")))
                .toList();
    }
}
