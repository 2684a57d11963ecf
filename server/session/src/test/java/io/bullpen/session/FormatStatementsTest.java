package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlState;
import org.junit.jupiter.api.Test;

class FormatStatementsTest extends SessionFixture {
    @Test
    void reportsColumnsThatSampledRecordsLackOrExceed() throws Exception {
        appendValue("trades", 0, "{\"symbol\":\"A\",\"price\":12.25,\"fee\":0.50,\"ts\":\"2027-01-08\"}");
        execute(CREATE_TRADES.replace("(symbol", "(price DECIMAL(10, 0), fee DECIMAL(4, 1), quantity INT, symbol"));
        assertThat(notices)
                .filteredOn(notice -> notice.startsWith("column"))
                .satisfiesExactly(
                        notice -> assertThat(notice).startsWith("column \"quantity\" is NULL in all 1 records"),
                        notice -> assertThat(notice)
                                .contains("\"price\" is DECIMAL(10, 0), which rounds the sampled value 12.25"));
    }

    @Test
    void refusesSchemaThatCannotApply() {
        assertFails(
                CREATE_TRADES.replace("'json'", "'json', 'avro-schema' = '\"long\"'"),
                SqlState.INVALID_PARAMETER_VALUE,
                "format 'json' has no option 'avro-schema'");
        assertFails(
                CREATE_TRADES.replace("'json'", "'avro', 'avro-schema' = '\"long\"'"),
                SqlState.INVALID_TABLE_DEFINITION,
                "expected an object, found Avro long");
    }
}
