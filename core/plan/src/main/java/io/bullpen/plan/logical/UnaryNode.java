package io.bullpen.plan.logical;

/** A {@link LogicalNode} with one input. It is no subtype, because the direct subtypes are the stored types. */
public interface UnaryNode {
    LogicalNode input();
}
