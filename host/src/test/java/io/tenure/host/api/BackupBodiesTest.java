package io.tenure.host.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.backup.Holder;
import io.tenure.host.json.Json;
import org.junit.jupiter.api.Test;

/** A backup passes one host's answer on to all others, and each refuses keys that differ. */
class BackupBodiesTest {
  @Test
  void aHolderHasTheKeysOfThePreviousRelease() {
    byte[] released = "{\"seat\":1,\"since\":2,\"until\":3,\"member\":4}".getBytes(UTF_8);

    Holder read = Json.bind(Json.BOUNDED, released, Holder.class);

    assertThat(Json.STRICT.readTree(Json.write(read))).isEqualTo(Json.STRICT.readTree(released));
  }
}
