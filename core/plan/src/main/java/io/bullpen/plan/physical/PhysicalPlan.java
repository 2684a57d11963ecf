package io.bullpen.plan.physical;

import java.util.List;

/** The shared operator tree of all queries in a dataflow. Each node follows its input, and the scan is first. */
public record PhysicalPlan(List<PhysicalNode> nodes) {}
