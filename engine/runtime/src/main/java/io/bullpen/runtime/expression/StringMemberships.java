package io.bullpen.runtime.expression;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.runtime.RowMask;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tests of a column with many strings against constants, by {@code =} or {@code IN}. It looks the constants up in the column's
 * dictionary, so a value costs one bit and no evaluation.
 */
final class StringMemberships extends PredicateGroup {
    private final StringDictionary members = new StringDictionary();
    private final LongArrayList signaturesByMember = new LongArrayList();
    private final Int2LongOpenHashMap signaturesByCode = new Int2LongOpenHashMap();
    /** A bit for each code that is in {@code signaturesByCode}. */
    private long[] memberCodes = {};

    private @Nullable StringDictionary dictionary;
    private int knownCodeCount;

    StringMemberships(ExpressionScope scope, Expression column) {
        super(scope, column);
    }

    static boolean supportsPredicate(Expression predicate, Expression column) {
        return predicate instanceof Call call
                && (call.function() == ScalarFunction.IN || call.function() == ScalarFunction.EQUAL)
                && call.arguments().getFirst().equals(column)
                && call.arguments().stream()
                        .skip(1)
                        .allMatch(member -> member instanceof Literal literal && literal.toValue() instanceof String);
    }

    @Override
    void addPredicate(Expression predicate, long bit) {
        List<Expression> arguments = ((Call) predicate).arguments();
        for (Expression literal : arguments.subList(1, arguments.size())) {
            int member = members.intern((String) Objects.requireNonNull(((Literal) literal).toValue()));
            signaturesByMember.size(members.size());
            signaturesByMember.set(member, signaturesByMember.getLong(member) | bit);
        }
    }

    /** {@link StringPredicates} is faster for a small dictionary. */
    @Override
    boolean tryComputeSignatures() {
        StringDictionary current = operand.read().getDictionary();
        if (current.size() <= Long.SIZE || operand.hasErrors()) {
            return false;
        }
        findMembers(current);
        lookUpBatch();
        return true;
    }

    @Override
    void lookUpSignatures(Vector values, int start, int end, long[] signatures) {
        long[] codes = values.getWords();
        long[] bits = memberCodes;
        long memberRows = 0;
        for (int row = start; row < end; row++) {
            int present = (values.getMark(row) - 1) >> 31;
            int code = (int) codes[row] & present;
            memberRows |= ((bits[code >>> 6] >>> code) & present & 1) << row;
            signatures[row] = 0;
        }
        for (; memberRows != 0; memberRows &= memberRows - 1) {
            int row = start + Long.numberOfTrailingZeros(memberRows);
            signatures[row] = signaturesByCode.get((int) codes[row]);
        }
    }

    /** Looks up the new strings of {@code current} among the constants, or the reverse if those are fewer. */
    private void findMembers(StringDictionary current) {
        if (!current.equals(dictionary)) {
            dictionary = current;
            knownCodeCount = 0;
            signaturesByCode.clear();
            memberCodes = LongArrays.EMPTY_ARRAY;
        }
        memberCodes = LongArrays.grow(memberCodes, RowMask.countWords(current.size()));
        if (current.isIndexed() && current.size() - knownCodeCount > members.size()) {
            for (int member = 0; member < members.size(); member++) {
                addMember(current.findCode(members, member), member);
            }
        } else {
            for (int code = knownCodeCount; code < current.size(); code++) {
                addMember(code, members.findCode(current, code));
            }
        }
        knownCodeCount = current.size();
    }

    private void addMember(int code, int member) {
        if (code >= 0 && member >= 0) {
            signaturesByCode.put(code, signaturesByMember.getLong(member));
            memberCodes[code >>> 6] |= 1L << code;
        }
    }
}
