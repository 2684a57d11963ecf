package io.bullpen.session.project;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StateTransfer;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import io.bullpen.sql.Statement;
import io.bullpen.sql.ValueText;
import java.util.List;
import java.util.Locale;

/** When an executed change takes effect, and what becomes of the queries' state. */
public record ChangeEffect(Change change, String time, String state) {
    private static final String AT_ONCE = "at once";

    public static ChangeEffect describeChange(Change change, Catalog before, Catalog after) {
        return switch (change.operation()) {
            case Change.Operation.None _ -> new ChangeEffect(change, "", "");
            case Change.Operation.EditRows _ ->
                new ChangeEffect(
                        change,
                        "from "
                                + ValueText.formatStart(CatalogLookup.requireReference(after, change.name())
                                        .changes()
                                        .getLast()
                                        .timeNanos()),
                        "");
            case Change.Operation.Execute(Statement.AddColumn _) ->
                new ChangeEffect(change, AT_ONCE, "restored from the last checkpoint");
            case Change.Operation.Execute(Statement.CreateQuery _) ->
                describeQuery(change, before, CatalogLookup.requireQuery(after, change.name()));
            case Change.Operation.Execute _ ->
                new ChangeEffect(change, AT_ONCE, change.kind() == Statement.ObjectKind.QUERY ? "discarded" : "");
        };
    }

    public static ResultTable buildTable(List<ChangeEffect> effects) {
        return new ResultTableBuilder<>(effects)
                .addText("action", effect -> effect.change.action().name().toLowerCase(Locale.ROOT))
                .addText("kind", effect -> effect.change.kind().name().toLowerCase(Locale.ROOT))
                .addText("name", effect -> effect.change.name())
                .addText("detail", effect -> effect.change.detail())
                .addText("takes_effect", ChangeEffect::time)
                .addText("state", ChangeEffect::state)
                .build();
    }

    private static ChangeEffect describeQuery(Change change, Catalog before, QueryEntry entry) {
        if (before.queries().containsKey(entry.query().id())) {
            return new ChangeEffect(change, AT_ONCE, "kept");
        }
        String origin = "from " + ValueText.formatStart(entry.query().startNanos());
        return entry.hasOutput()
                ? new ChangeEffect(
                        change,
                        "from " + ValueText.formatStart(entry.outputStartNanos()),
                        entry.transfer().equals(StateTransfer.NONE) ? "built " + origin : "kept")
                : new ChangeEffect(change, "after the rebuild", "rebuilt " + origin);
    }
}
