package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;

/** Tests of one integer expression against constants, by {@code =} or {@code IN}. One hash lookup finds a value's signature. */
final class MembershipPredicates extends PredicateGroup {
    /** With fewer predicates, their own loops cost less than the lookup. */
    private static final int MIN_PREDICATE_COUNT = 5;

    /** Most lookups find no entry, which takes one probe in a sparse table. */
    private final Long2LongOpenHashMap signaturesByValue =
            new Long2LongOpenHashMap(Hash.DEFAULT_INITIAL_SIZE, Hash.VERY_FAST_LOAD_FACTOR / 4);

    MembershipPredicates(ExpressionScope scope, Expression operand) {
        super(scope, operand);
    }

    /** Returns true if {@code call} can be in the group of its first argument. */
    static boolean supportsPredicate(Call call) {
        List<Expression> arguments = call.arguments();
        return (call.function() == ScalarFunction.IN || call.function() == ScalarFunction.EQUAL)
                && arguments.stream().allMatch(argument -> argument.type().isInteger())
                && arguments.stream()
                        .skip(1)
                        .allMatch(member -> member instanceof Literal literal && literal.toValue() instanceof Long);
    }

    @Override
    void addPredicate(Expression predicate, long bit) {
        List<Expression> arguments = ((Call) predicate).arguments();
        List<Expression> members = arguments.subList(1, arguments.size());
        long[] words = LiteralReader.toVector(members).getWords();
        for (int i = 0; i < members.size(); i++) {
            signaturesByValue.put(words[i], signaturesByValue.get(words[i]) | bit);
        }
    }

    @Override
    boolean tryComputeSignatures() {
        if (getPredicateCount() < MIN_PREDICATE_COUNT || operand.hasErrors()) {
            return false;
        }
        lookUpBatch();
        return true;
    }

    @Override
    void lookUpSignatures(Vector values, int start, int end, long[] signatures) {
        long[] words = values.getWords();
        for (int row = start; row < end; row++) {
            signatures[row] = signaturesByValue.get(words[row]) & ((values.getMark(row) - 1) >> 31);
        }
    }
}
