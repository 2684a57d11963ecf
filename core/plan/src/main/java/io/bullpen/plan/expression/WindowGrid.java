package io.bullpen.plan.expression;

import java.math.BigInteger;

/**
 * The bounds of the windows of a {@link Window}. A <em>pane</em> is an interval that no bound divides, and a window consists of
 * the panes from its <em>start index</em> to just before its <em>end index</em>.
 */
public final class WindowGrid {
    private final Window window;
    private final TimeGrid panes;
    private final TimeGrid starts;
    private final long panesPerWindow;

    public WindowGrid(Window window) {
        this.window = window;
        long paneNanos = BigInteger.valueOf(window.sizeNanos())
                .gcd(BigInteger.valueOf(window.slideNanos()))
                .longValueExact();
        long periodNanos = isCumulative() ? window.sizeNanos() : window.slideNanos();
        panes = new TimeGrid(paneNanos, window.offsetNanos(), window.timeZone());
        starts = periodNanos == paneNanos ? panes : new TimeGrid(periodNanos, window.offsetNanos(), window.timeZone());
        panesPerWindow = window.sizeNanos() / paneNanos;
    }

    public TimeGrid getPanes() {
        return panes;
    }

    public long findStartIndex(long endIndex) {
        return isCumulative() ? findPeriodStart(endIndex - 1, 0) : endIndex - panesPerWindow;
    }

    /** Returns the start of the window whose results have the event time {@code timeNanos}. */
    public long findResultStartNanos(long timeNanos) {
        return panes.getStartNanos(findStartIndex(panes.getIndex(timeNanos) + 1));
    }

    /** Returns the end index of the last window that contains a pane. */
    public long findLastEndIndex(long paneIndex) {
        return isCumulative() ? findPeriodStart(paneIndex, 1) : paneIndex + panesPerWindow;
    }

    /** Returns the first time from {@code timeNanos} at which a window starts. */
    public long roundUpToStart(long timeNanos) {
        return starts.getStartNanos(starts.getIndex(timeNanos - 1) + 1);
    }

    /** Returns the length of the longest window, which exceeds the size if a clock is set back within it. */
    public long computeMaxLengthNanos() {
        return starts.computeMaxSpanNanos(isCumulative() ? 1 : panesPerWindow);
    }

    private boolean isCumulative() {
        return window.kind() == Window.Kind.CUMULATE;
    }

    /** Returns the first pane of the CUMULATE period that is {@code periodCount} after that of a pane. */
    private long findPeriodStart(long paneIndex, int periodCount) {
        if (window.timeZone() == null) {
            long originIndex = panes.getIndex(window.offsetNanos());
            return paneIndex - Math.floorMod(paneIndex - originIndex, panesPerWindow) + periodCount * panesPerWindow;
        }
        return panes.getIndex(starts.getStartNanos(starts.getIndex(panes.getStartNanos(paneIndex)) + periodCount));
    }
}
