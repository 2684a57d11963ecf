package io.bullpen.runtime.over;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.over.history.Retention;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call of one of the operators of a group.
 *
 * @param demand a predicate on the keys, outside of which no result is needed; null if all are
 */
record GroupCall(
        int operatorIndex,
        PhysicalOperator.StartedCall started,
        @Nullable Expression demand) {
    static List<GroupCall> listCalls(List<PhysicalOperator.Over> operators) {
        List<GroupCall> calls = new ArrayList<>();
        for (int index = 0; index < operators.size(); index++) {
            PhysicalOperator.Over operator = operators.get(index);
            for (PhysicalOperator.StartedCall started : operator.calls()) {
                calls.add(new GroupCall(
                        index,
                        started,
                        operator.demands().get(started.call().aggregate().name())));
            }
        }
        return calls;
    }

    OverCall getCall() {
        return started.call();
    }

    /** Returns the name of the result column, which identifies the call's state in all plans. */
    String getName() {
        return getCall().aggregate().name();
    }

    Frame getFrame() {
        return getCall().frame();
    }

    long getStartNanos() {
        return started.startNanos();
    }

    List<Expression> listInputs() {
        return getCall().aggregate().listInputs();
    }

    CallStorage getStorage() {
        return CallStorage.of(getCall());
    }

    /** LAST_VALUE is the value of the current row in any frame. */
    boolean includesLaterPeers() {
        return getFrame().includesLaterPeers() && getStorage() != CallStorage.NONE;
    }

    boolean fitsRing() {
        return getFrame().unit() == Frame.Unit.ROWS && getFrame().preceding() < Retention.MAX_RING_ROWS;
    }

    /** Returns 0 for a short bounded frame, and one more for each fourfold length beyond that. RANGE frames of 4 to 64 s have one class. */
    int getLengthClass() {
        long shortLength = getFrame().unit() == Frame.Unit.ROWS ? 1 << 10 : 4_000_000_000L;
        long multiple = Math.max(0, getFrame().preceding() - 1) / shortLength;
        int lengthClass = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(multiple), 2);
        return lengthClass == 1 && getFrame().unit() == Frame.Unit.RANGE ? 2 : lengthClass;
    }
}
