package io.bullpen.planner.normalization;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.data.StoredEnums;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives names from meaning. Checkpoints identify state by these names, so the encoding is a stored format. */
public final class Digest {
    private static final int NAME_BYTES = 12;

    private Digest() {}

    /** Returns {@code label}, a dollar sign and a digest of {@code parts}. */
    public static String createName(String label, Object... parts) {
        return label + "$" + HexFormat.of().formatHex(computeDigest(parts), 0, NAME_BYTES);
    }

    static int chooseKeyGroup(Object... parts) {
        return KeyGroups.fromHash(ByteReader.getLong(computeDigest(parts), 0));
    }

    /** Returns the distinct {@code expressions} in an order that does not depend on how a query was written. */
    static List<Expression> sortCanonically(Collection<Expression> expressions) {
        if (expressions.size() <= 1) {
            return List.copyOf(expressions);
        }
        Map<String, Expression> sorted = new TreeMap<>();
        expressions.forEach(expression -> sorted.put(createName("", expression), expression));
        return List.copyOf(sorted.values());
    }

    private static byte[] computeDigest(Object... parts) {
        ByteWriter encoded = new ByteWriter(256);
        writeParts(encoded, parts);
        try {
            return MessageDigest.getInstance("SHA-256").digest(encoded.toSlice().copyBytes());
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java platform provides SHA-256", e);
        }
    }

    private static void writeParts(ByteWriter target, Object... parts) {
        // A string starts with its non-negative length, so a negative count makes the encoding injective.
        target.writeVarint(-1L - parts.length);
        for (Object part : parts) {
            writePart(target, part);
        }
    }

    private static void writePart(ByteWriter target, Object part) {
        switch (part) {
            case String _, Number _, Boolean _ -> target.writeString(part.toString());
            case Enum<?> constant -> target.writeString(StoredEnums.getName(constant));
            case List<?> list -> writeParts(target, list.toArray());
            case SqlType type -> target.writeString(encodeType(type));
            case ColumnReference column -> writeParts(target, "column", column.name(), column.type());
            case Literal literal -> writeParts(target, "literal", toList(literal.text()), literal.type());
            case Lambda lambda -> writeParts(target, "lambda", lambda.body());
            case Call call -> writeParts(target, call.function(), call.arguments(), call.type());
            case AggregateCall call -> writeParts(target, call.function(), call.listArguments(), call.type());
            case OverCall call
            when call.frame().startRange() instanceof Frame.StartRange(Window window, long precedingNanos) ->
                writeParts(
                        target,
                        "start_range",
                        call.aggregate(),
                        window,
                        precedingNanos,
                        call.frame().excludesLaterPeers());
            case OverCall call
            when call.frame().excludesLaterPeers() ->
                writeParts(
                        target,
                        "without_later_peers",
                        call.aggregate(),
                        call.frame().preceding());
            case OverCall call ->
                writeParts(
                        target,
                        call.aggregate(),
                        call.frame().unit(),
                        call.frame().preceding(),
                        call.alpha());
            case Window window
            when window.timeZone() != null ->
                writeParts(
                        target,
                        window.kind(),
                        window.sizeNanos(),
                        window.slideNanos(),
                        window.offsetNanos(),
                        window.timeZone());
            case Window window ->
                writeParts(target, window.kind(), window.sizeNanos(), window.slideNanos(), window.offsetNanos());
            case SortKey key -> writeParts(target, key.expression(), key.descending(), key.nullsFirst());
            case Routing.ByHash routing
            when routing.keyGroupOffset() != 0 ->
                writeParts(target, "hash", routing.keys(), routing.keyGroupCount(), routing.keyGroupOffset());
            case Routing.ByHash routing
            when routing.isNarrow() -> writeParts(target, "hash", routing.keys(), routing.keyGroupCount());
            case Routing.ByHash routing -> writeParts(target, "hash", routing.keys());
            case Routing.BySourcePartition routing -> writeParts(target, "source", routing.key());
            case Routing.ToSingle routing -> writeParts(target, "single", routing.keyGroup());
            case PhysicalOperator.Filter filter -> writeParts(target, "filter", filter.predicate());
            case PhysicalOperator.ErrorFilter filter -> writeParts(target, "errors", filter.expressions());
            case PhysicalOperator.RankFilter filter
            when filter.paneNanos() > 1 ->
                writeParts(target, "top", filter.keys(), filter.sortKey(), filter.limit(), filter.paneNanos());
            case PhysicalOperator.RankFilter filter ->
                writeParts(target, "top", filter.keys(), filter.sortKey(), filter.limit());
            case PhysicalOperator.LookupJoin join -> writeParts(target, "join", join.keys(), join.columnNames());
            case PhysicalOperator.MergeOrder order -> writeParts(target, order.keys(), order.tieBreakers());
            case PhysicalOperator.Exchange exchange ->
                writeParts(
                        target,
                        exchange.slicing() == null ? "exchange" : "slices",
                        toList(exchange.routing()),
                        toList(exchange.order()));
            case PhysicalOperator.RowNumber rowNumber -> writeParts(target, "rank", rowNumber.rank());
            case PhysicalOperator.Output output ->
                writeParts(target, "output", output.query().id());
            default -> throw new IllegalArgumentException(part.getClass() + " has no digest encoding");
        }
    }

    /** Does not use {@link SqlType#toString}, which is for messages and may change. */
    private static String encodeType(SqlType type) {
        String name = StoredEnums.getName(type.kind());
        return switch (type.kind()) {
            case DECIMAL -> name + "(" + type.precision() + ", " + type.scale() + ")";
            case TIMESTAMP -> name + "(" + type.precision() + ")";
            default -> name;
        };
    }

    private static List<Object> toList(@Nullable Object value) {
        return value == null ? List.of() : List.of(value);
    }
}
