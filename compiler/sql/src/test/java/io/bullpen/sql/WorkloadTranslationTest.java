package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTranslationTest {
    @ParameterizedTest
    @CsvSource({"basic, 3", "standard, 300", "firehose, 300"})
    void translatesEveryQueryWithTheSpecifiedTypes(String workload, int queryCount) {
        List<LogicalPlan> plans =
                TestQueries.parseScript(TestQueries.readFile("workloads/" + workload + ".sql")).stream()
                        .map(statement -> QueryTranslator.translateQuery(
                                ((Statement.CreateQuery) statement).query(), TestQueries.TABLES))
                        .toList();

        assertThat(plans).hasSize(queryCount).doesNotHaveDuplicates();
        assertThat(plans.stream().flatMap(plan -> plan.columns().stream()))
                .filteredOn(column -> Set.of("moving_average", "vwap").contains(column.name()))
                .extracting(Column::type)
                .containsOnly(SqlType.ofDecimal(38, 6));
    }
}
