package io.tenure.cli.data;

import static io.tenure.cli.Waiting.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.lab.Lab;
import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Outbound;
import io.tenure.protocol.Requests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportedLettersTest {
  private static final String TOPOLOGY =
      """
      clusters: {use: {hosts: 1}}
      joined: [use]
      shards: 1
      classes: {inventory: {replicas: 1, survive: rack}}
      """;

  @TempDir Path folder;

  @Test
  void aLetterWithNoBookingWaitsForItsReceiverToBeImported() throws Exception {
    Path topology = Files.writeString(folder.resolve("lab.yaml"), TOPOLOGY);
    try (Lab lab = Lab.temporary(topology, folder.resolve("lab"), _ -> {});
        var game = Tenure.connect(lab.host("use/h1").address())) {
      var letter = Outbound.newBuilder().setId(1).setTo(Requests.name("inventory", "bob"));
      load(lab, "ann", Envelope.newBuilder().addOutbox(letter).build());
      Owned ann = game.activate("inventory", "ann", Claim.FAIL);
      load(lab, "bob", Envelope.getDefaultInstance());
      Owned bob = game.activate("inventory", "bob", Claim.FAIL);

      until(() -> assertThat(ann.inbox().size() + bob.inbox().size()).isPositive());

      assertThat(ann.inbox()).isEmpty();
      assertThat(bob.inbox()).hasSize(1);
    }
  }

  private void load(Lab lab, String id, Envelope envelope) throws IOException {
    String line =
        "{\"id\": \"%s\", \"state\": \"\", \"envelope\": \"%s\"}"
            .formatted(id, Base64.getEncoder().encodeToString(envelope.toByteArray()));
    Path file = Files.writeString(folder.resolve(id), line);
    Ran ran = Ran.at(lab.host("use/h1").http(), "import", "inventory", file);
    assertThat(ran.status()).as(ran.toString()).isZero();
  }
}
