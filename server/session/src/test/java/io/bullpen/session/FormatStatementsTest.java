package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.simulation.Simulator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void reportsThatExistingRecordsAreReadByPosition() throws Exception {
        appendValue("trades", 0, "\2A\0");
        execute(CREATE_TRADES.replace("json", "avro"));
        assertThat(notices).anyMatch(notice -> notice.contains("reads fields by position"));
    }

    @Test
    void reportsNoRoundingOfADecimalThatIsReadByPosition() throws Exception {
        appendValue("trades", 0, "\2\7\2A\0");
        execute(CREATE_TRADES.replace("json", "avro").replace("(symbol", "(price DECIMAL(18, 4) NOT NULL, symbol"));
        assertThat(notices).singleElement().asString().contains("reads fields by position");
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

    @Test
    void queriesNestedComputedAndMetadataColumns() throws Exception {
        String message = "{'arg':{'id':'A'},'at':'2027-01-08 00:00:00','data':[{'px':'1.5'},{'px':'2'}],'tags':%s}"
                .replace('\'', '"');
        topics.appendRecord(
                new LogPartition("trades", 1),
                ByteSlice.ofUtf8("k"),
                ByteSlice.ofUtf8(message.formatted("[]")),
                Map.of("Trace", ByteSlice.ofUtf8("7")));
        appendValue("trades", 1, message.formatted("[5,6,7]"));
        execute("""
                CREATE TABLE feed (ts AS CAST(at AS TIMESTAMP(3)), at VARCHAR, arg ROW<id VARCHAR>, name AS LOWER(arg.id),
                  data ARRAY<ROW<px DECIMAL(4, 1)>>, tags ARRAY<INT>, k VARCHAR METADATA FROM 'key', "partition" INT METADATA,
                  o BIGINT METADATA FROM 'offset' VIRTUAL, trace INT METADATA FROM 'headers.Trace', WATERMARK FOR ts AS ts)
                WITH ('topic' = 'trades', 'format' = 'json')""");

        assertThat(queryRows(
                        "SELECT f.arg.id, name, CARDINALITY(tags), k, \"partition\", o, trace FROM feed f LIMIT 9"))
                .containsExactly("A|a|0|k|1|0|7", "A|a|3|NULL|1|1|NULL");
        assertThat(
                        queryRows(
                                "SELECT arg.*, d.px, SUM(px) OVER (ORDER BY ts ROWS UNBOUNDED PRECEDING) FROM feed CROSS JOIN UNNEST(feed.data) AS d LIMIT 9"))
                .containsExactly("A|1.5|1.5", "A|2.0|3.5", "A|1.5|5.0", "A|2.0|7.0");
        assertThat(queryRows("SELECT o, tag FROM feed, UNNEST(tags) t (tag) LIMIT 9"))
                .containsExactly("1|5", "1|6", "1|7");
        assertThat(queryRows("SELECT o, tags FROM feed LEFT JOIN UNNEST(tags) ON TRUE LIMIT 9"))
                .containsExactly("0|NULL", "1|5", "1|6", "1|7");
        assertThat(queryRows("DESCRIBE feed"))
                .contains("column|name|VARCHAR AS LOWER(arg.id)", "column|k|VARCHAR METADATA FROM 'key'");
        assertFails("SELECT tags[1] FROM feed", SqlState.FEATURE_NOT_SUPPORTED, "use UNNEST");
        assertFails(
                "SELECT 1 FROM feed, UNNEST(tags), UNNEST(data)", SqlState.FEATURE_NOT_SUPPORTED, "directly precedes");
        assertFails("SELECT 1 FROM feed, UNNEST(k)", SqlState.DATATYPE_MISMATCH, "ARRAY column");
    }

    @Test
    void derivesColumnsFromRegistry() throws Exception {
        topics.getRegistry().registerSchema("trades-value", """
                {'type':'record','name':'T','fields':[{'name':'tradeTime','type':{'type':'long','logicalType':'timestamp-micros'}},
                 {'name':'raw','type':'bytes'},{'name':'legs','type':{'type':'array','items':{'type':'record','name':'Leg',
                 'fields':[{'name':'p','type':['null','double']},{'name':'P','type':'int'},{'name':'parent','type':['null','T']}]}}}]}""".replace('\'', '"'));
        String options =
                " WITH ('topic' = 'trades', 'format' = 'avro-confluent', 'schema-registry-url' = 'http://localhost')";
        assertFails(
                "CREATE TABLE t" + options,
                SqlState.INVALID_TABLE_DEFINITION,
                "the columns are tradetime TIMESTAMP(6)");
        execute("CREATE TABLE t (WATERMARK FOR tradeTime AS tradeTime)" + options);

        assertThat(queryRows("DESCRIBE t"))
                .startsWith(
                        "column|tradetime|TIMESTAMP(6)",
                        "column|legs.cardinality|INT",
                        "column|legs[].p|DOUBLE",
                        "column|legs[].P|INT");
        assertThat(notices).contains("table \"t\" omits the fields that have no SQL type: raw, legs.parent");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            'avro-confluent'                                                            => needs the option 'schema-registry-url'
            'protobuf'                                                                  => needs the option 'protobuf-descriptor-file'
            'json', 'schema-registry-url' = 'https://user:secret@localhost'             => without credentials
            'json', 'schema-registry.basic.auth.user.info' = 'user:secret'              => is a secret
            'json', 'schema-registry.timeout' = '1'                                     => is unknown
            'json', 'schema-registry-url' = 'http://localhost', 'schema-registry.ssl.truststore.type' = 'PEM' => with https
            """)
    void refusesSchemaOptionsThatCannotWork(String options, String expected) {
        assertFails(CREATE_TRADES.replace("'json'", options), SqlState.INVALID_PARAMETER_VALUE, expected);
    }

    @Test
    void addsOnlyColumnsThatKeepExistingRows() throws Exception {
        appendTrade(0, 0);
        execute(CREATE_TRADES);
        assertFails(
                "ALTER TABLE trades ADD COLUMN a INT NOT NULL", SqlState.FEATURE_NOT_SUPPORTED, "cannot be NOT NULL");
        assertFails(
                "ALTER TABLE trades ADD COLUMN a ARRAY<INT>", SqlState.FEATURE_NOT_SUPPORTED, "ARRAY cannot be added");
        assertFails("ALTER TABLE trades ADD COLUMN symbol INT", SqlState.DUPLICATE_COLUMN, "symbol");
        assertFails(
                "ALTER TABLE trades ADD COLUMN a INT PATH '$.symbol'",
                SqlState.INVALID_TABLE_DEFINITION,
                "rejects 1 of 1");
        execute(
                "ALTER TABLE trades ADD COLUMN IF NOT EXISTS symbol VARCHAR; ALTER TABLE trades ADD name AS LOWER(symbol)");
        assertThat(queryRows("SELECT name FROM trades LIMIT 1")).containsExactly("a");

        topics.ensureTopic("quotes", 1);
        execute(CREATE_TRADES.replace("trades", "quotes").replace("json", "avro"));
        assertFails("ALTER TABLE quotes ADD COLUMN a INT", SqlState.FEATURE_NOT_SUPPORTED, "by position");
        execute("ALTER TABLE quotes ADD COLUMN k VARCHAR METADATA FROM 'key'");
    }

    @Test
    void readsAndComputesTimesOfDay() throws Exception {
        appendValue("trades", 0, "{\"ts\":\"2027-01-08 00:00:00.25\",\"opens\":\"23:30\",\"closes\":57600500}");
        execute("""
                CREATE TABLE t (ts TIMESTAMP(3), opens TIME(0), closes TIME(3) WITHOUT TIME ZONE, WATERMARK FOR ts AS ts)
                WITH ('topic' = 'trades', 'format' = 'json')""");
        execute("CREATE TABLE hours (venue VARCHAR PRIMARY KEY, opens TIME(0) NOT NULL)");
        execute("INSERT INTO hours VALUES ('XNYS', '09:30'), ('XLON', TIME '08:00:00')");

        assertThat(queryRows("""
                        SELECT ts::time, opens, closes, opens + INTERVAL '1' HOUR, ts::date + opens, HOUR(closes),
                          TIMESTAMPDIFF(MINUTE, closes, opens), CAST(closes AS VARCHAR), closes > '16:00' FROM t LIMIT 1"""))
                .containsExactly("00:00:00.25|23:30:00|16:00:00.5|00:30:00|2027-01-08 23:30:00|16|449|16:00:00.500|t");
        assertThat(queryRows("SELECT venue, opens FROM hours WHERE opens < TIME '12:00' ORDER BY opens"))
                .containsExactly("XLON|08:00:00", "XNYS|09:30:00");
        for (String mixed :
                List.of("opens < ts", "YEAR(opens)", "opens::date", "COALESCE(opens, ts)", "opens - closes")) {
            assertFails("SELECT " + mixed + " FROM t LIMIT 1", SqlState.DATATYPE_MISMATCH, "TIME");
        }
        assertFails(
                "INSERT INTO hours VALUES ('X', TIMESTAMP '2027-01-08 09:30:00')", SqlState.DATATYPE_MISMATCH, "TIME");
        assertFails("SELECT TIME '24:00'", SqlState.INVALID_DATETIME_FORMAT, "time of day");
        assertFails(
                "CREATE TABLE u (ts TIME, WATERMARK FOR ts AS ts) WITH ('topic' = 'trades', 'format' = 'json')",
                SqlState.DATATYPE_MISMATCH,
                "TIMESTAMP");
    }

    @Test
    void readsAndComputesDates() throws Exception {
        appendValue(
                "trades",
                0,
                "{\"millis\":%d,\"settles\":\"2027-01-11\",\"listed\":1,\"size\":\"n/a\"}"
                        .formatted(Simulator.START_EPOCH_MILLIS + 250));
        execute("""
                CREATE TABLE t (millis BIGINT, settles DATE, listed DATE, size VARCHAR, lots AS TRY_CAST(size AS INT),
                  ts AS TO_TIMESTAMP_LTZ(millis, 3), WATERMARK FOR ts AS ts) WITH ('topic' = 'trades', 'format' = 'json')""");

        assertThat(
                        queryRows(
                                "SELECT ts, ts::date, listed, settles > ts, settles = '2027-01-11', settles + INTERVAL '1' HOUR, lots FROM t LIMIT 1"))
                .containsExactly("2027-01-08 00:00:00.25|2027-01-08|1970-01-02|t|t|2027-01-11 01:00:00|NULL");
        assertThat(
                        queryRows(
                                "SELECT CAST(DATE '2027-01-08' AS VARCHAR), CAST(TIMESTAMP '1969-12-31 23:00:00' AS DATE), TRY_CAST('7' AS INT), TRY_CAST(1e10 AS INT)"))
                .containsExactly("2027-01-08|1969-12-31|7|NULL");
        assertThatThrownBy(() -> queryRows("SELECT TRY_CAST(1 / (1 - 1) AS BIGINT)"))
                .hasMessageContaining("zero");
    }
}
