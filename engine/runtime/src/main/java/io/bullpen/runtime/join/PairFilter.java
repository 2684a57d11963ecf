package io.bullpen.runtime.join;

/** Tests the summaries of rows of one input against that of one probe. */
final class PairFilter {
    private final PairDemands demands;
    private final boolean probesAreLeft;
    private final JoinInput searched;
    private final JoinInput probes;
    private final double[] probeMeasures;
    private final double[] rowMeasures;
    private long probeMask;

    PairFilter(PairDemands demands, boolean probesAreLeft, JoinInput searched, JoinInput probes) {
        this.demands = demands;
        this.probesAreLeft = probesAreLeft;
        this.searched = searched;
        this.probes = probes;
        probeMeasures = new double[probes.getSummaries().getMeasureCount()];
        rowMeasures = new double[searched.getSummaries().getMeasureCount()];
    }

    /** Makes the row at {@code address} the probe, and returns its mask. */
    long setProbe(long address) {
        probes.getSummaries().readMeasures(probes.getSummary(address), probeMeasures, 0);
        probeMask = probes.getSummaries().getMask(probes.getSummary(address));
        return probeMask;
    }

    boolean acceptsRow(long address) {
        long summary = searched.getSummary(address);
        long mask = probeMask & searched.getSummaries().getMask(summary);
        if (mask == 0 || rowMeasures.length == 0) {
            return mask != 0;
        }
        searched.getSummaries().readMeasures(summary, rowMeasures, 0);
        return probesAreLeft
                ? demands.meetsAnyDemand(mask, probeMeasures, 0, rowMeasures, 0)
                : demands.meetsAnyDemand(mask, rowMeasures, 0, probeMeasures, 0);
    }

    /** Returns those bits of {@code mask} that rows with the maxima at {@code index} of {@code measures} may meet. */
    long testMaxima(long mask, double[] measures, int index) {
        return probesAreLeft
                ? demands.testMeasures(mask, probeMeasures, 0, measures, index)
                : demands.testMeasures(mask, measures, index, probeMeasures, 0);
    }
}
