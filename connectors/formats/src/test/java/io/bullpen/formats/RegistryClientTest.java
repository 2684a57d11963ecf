package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.environment.log.RegistryTransport;
import io.bullpen.formats.confluent.RegistryClient;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import java.net.ConnectException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistryClientTest {
    private static final StreamTable TABLE = DecoderComparison.parseTable(
            "side VARCHAR",
            "'format' = 'avro-confluent', 'schema-registry-url' = 'http://localhost:1, http://localhost:2'");

    @Test
    void inlinesReferencesFromFirstRegistryThatAnswers() {
        Map<String, String> bodies = Map.of(
                "/schemas/ids/7", """
                {'schema':'{`type`:`record`,`name`:`T`,`fields`:[{`name`:`side`,`type`:`Side`}]}',
                 'references':[{'name':'Side','subject':'common/side','version':2}]}""",
                "/subjects/common%2Fside/versions/2",
                        "{'schema':'{`type`:`enum`,`name`:`Side`,`symbols`:[`BUY`,`SELL`]}'}");
        SchemaHistory history = resolveSchema(request -> request.url().endsWith("1")
                ? CompletableFuture.failedFuture(new ConnectException())
                : createResponse(200, bodies.get(request.path())));
        assertThat(new DecoderComparison(TABLE, history).decodeToText(new byte[] {0, 0, 0, 0, 7, 2}))
                .isEqualTo("SELL");
    }

    @ParameterizedTest
    @CsvSource({"500", "503", "408", "429"})
    void triesTheNextUrlAfterAServerError(int status) {
        SchemaHistory history = resolveSchema(request ->
                request.url().endsWith("1") ? createResponse(status, "{}") : createResponse(200, "{'schema':'`int`'}"));

        assertThat(history.schemas()).containsKey(7);
    }

    @Test
    void neverRecordsAStoredSchemaAsMissing() {
        SchemaHistory stored = resolveSchema(_ -> createResponse(200, "{'schema':'`int`'}"));
        SchemaHistory staleLookup = resolveSchema(_ -> createResponse(404, "{'error_code':40403}"));

        assertThat(stored.plus(stored.summarizeLookups(staleLookup, 3, 0, 100))).isEqualTo(stored);
    }

    @Test
    void reportsSchemaAsMissingBelowEndOffset() {
        SchemaHistory history = resolveSchema(_ -> createResponse(404, "{'error_code':40403}"));
        assertThat(history.isMissing(7, 3, 99)).isTrue();
        assertThat(history.isDecided(7, 3, 100)).isFalse();
        assertThat(history.isDecided(7, 2, 99)).isFalse();
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"404, <html>", "404, {'error_code':404}", "401, {}", "500, {'error_code':50001}", "200, <html>"})
    void decidesNothingOnAnyOtherAnswer(int status, String body) {
        assertThatThrownBy(() -> resolveSchema(_ -> createResponse(status, body)))
                .hasMessageContaining("with status " + status);
    }

    private static SchemaHistory resolveSchema(RegistryTransport transport) {
        return new RegistryClient(transport, TABLE, TABLE.format())
                .resolveSchemas(List.of(7), 3, 100)
                .join();
    }

    private static CompletableFuture<RegistryTransport.Response> createResponse(int status, String body) {
        return CompletableFuture.completedFuture(
                new RegistryTransport.Response(status, body.replace("`", "\\\"").replace('\'', '"')));
    }
}
