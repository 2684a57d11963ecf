package io.bullpen.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3LocationTest {
    @Test
    void parsesAllParts() {
        assertThat(S3Location.parseUrl(URI.create("s3://state"))).isEqualTo(new S3Location("state", "", null, null));
        assertThat(S3Location.parseUrl(URI.create("s3://state/a/b/?region=eu-west-1")))
                .isEqualTo(new S3Location("state", "a/b/", "eu-west-1", null));
        assertThat(S3Location.parseUrl(URI.create("s3://state/a?endpoint=http://127.0.0.1:9000")))
                .isEqualTo(new S3Location("state", "a/", "us-east-1", URI.create("http://127.0.0.1:9000")));
    }

    @ParameterizedTest
    @CsvSource({
        "s3:state, s3://BUCKET",
        "s3://key:hidden@state, AWS_ACCESS_KEY_ID",
        "s3://state?secret=hidden, \"secret\" is unknown",
        "s3://state?region=, \"region\" is unknown or empty",
        "s3://state?endpoint=127.0.0.1:9000, http://HOST:PORT",
        "s3://state?endpoint=http://key:hidden@127.0.0.1, http://HOST:PORT"
    })
    void refusesAMalformedUrlWithoutShowingSecrets(String url, String expectedText) {
        assertThatThrownBy(() -> S3Location.parseUrl(URI.create(url)))
                .hasMessageContaining(expectedText)
                .hasMessageNotContaining("hidden");
    }
}
