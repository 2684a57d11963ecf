package io.bullpen.dataflow.graph.fragment;

import java.util.HashMap;
import java.util.Map;

/** Sets of strings that can be united. Each string starts in a set of its own. */
final class DisjointSets {
    private final Map<String, String> parents = new HashMap<>();

    void uniteSets(String first, String second) {
        String firstRoot = findRoot(first);
        String secondRoot = findRoot(second);
        if (!firstRoot.equals(secondRoot)) {
            parents.put(secondRoot, firstRoot);
        }
    }

    /** Returns the same member for all members of a set. */
    String findRoot(String member) {
        String root = member;
        for (String parent = root; parent != null; parent = parents.get(root)) {
            root = parent;
        }
        return root;
    }
}
