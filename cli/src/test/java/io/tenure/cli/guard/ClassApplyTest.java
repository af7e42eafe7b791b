package io.tenure.cli.guard;

import static io.tenure.cli.guard.LocalGroup.tenure;
import static io.tenure.cli.guard.LocalGroup.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.cli.guard.LocalGroup.Ran;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClassApplyTest {
  @TempDir Path folder;

  @Test
  void aHarmfulChangeIsShownAndNeedsForce() throws IOException {
    try (var group = new LocalGroup(folder, null, null)) {
      Path tooMuch = file("much", "rules: [freedisk > 900PiB]");
      until(
          () ->
              assertThat(apply(group, tooMuch, "--dry-run").output())
                  .contains("inventory: rules [] -> [freedisk > 900PiB]")
                  .contains("needs --force: class inventory would stop saving in use"));
      assertThat(apply(group, tooMuch, "--dry-run").status()).isEqualTo(1);
      assertThat(apply(group, tooMuch, "--dry-run", "--force").status()).isZero();
      Ran refused = apply(group, tooMuch);
      assertThat(refused.status()).isEqualTo(1);
      assertThat(refused.output())
          .contains("would stop saving in use", "[] -> [freedisk", "--force");
      var fewer = Map.of("classes", Map.of("inventory", Map.of("survive", "rack", "replicas", 1)));
      assertThatThrownBy(() -> group.client(0).post("/v1/classes", fewer, Map.class))
          .hasMessageContaining("would go from 3 replicas to 1");
      assertThat(group.client(0).get("/v1/config", Map.class).get("version")).isEqualTo(1);

      assertThat(apply(group, tooMuch, "--force", "--wait").status()).isZero();

      Ran noWorse = apply(group, file("less", "rules: [freedisk > 800PiB, host != h11]"));
      assertThat(noWorse.status()).isZero();
      assertThat(noWorse.output()).contains("no host has host = h11; the nearest is h1");
      assertThat(group.bugs).isEmpty();
    }
  }

  @Test
  void unchangedClassesMakeNoVersion() throws IOException {
    try (var group = new LocalGroup(folder, null, null)) {
      Path file = file("racks", "rules: [at most 1 per rack]");
      until(() -> assertThat(apply(group, file, "--wait").status()).isZero());

      Ran again = apply(group, file, "--wait");

      assertThat(again.status()).isZero();
      assertThat(again.output()).contains("no class differs", "stays at version 2");
      assertThat(group.client(0).get("/v1/config", Map.class).get("version")).isEqualTo(2);
      assertThat(apply(group, file, "--after", "1").output()).contains("CONFLICT");
    }
  }

  @Test
  void aClosedClassRefusesCallsUntilItIsReopened() throws IOException {
    try (var group = new LocalGroup(folder, null, null)) {
      String host = group.hosts.get(0).httpUrl();
      until(
          () ->
              assertThat(tenure("class", "close", "inventory", "--wait", "--host", host).status())
                  .isZero());
      assertThat(tenure("class", "list", "--host", host).output()).contains("inventory (closed)");
      assertThat(tenure("class", "close", "nothing", "--host", host).output())
          .contains("no such class");
      var mint =
          Map.of(
              "session",
              group.client(0).post("/v1/sessions", Map.of(), Map.class).get("session"),
              "request",
              1);
      assertThatThrownBy(() -> group.client(0).post("/v1/objects/inventory", mint, Map.class))
          .hasMessageContaining("`tenure class reopen inventory`");

      assertThat(tenure("class", "reopen", "inventory", "--wait", "--host", host).output())
          .contains("reopen class inventory");
      until(() -> group.client(0).post("/v1/objects/inventory", mint, Map.class));
    }
  }

  @Test
  void aDryRunSaysThatProtectingAClassCannotBeUndone() throws IOException {
    try (var group = new LocalGroup(folder, null, null)) {
      Path file = Files.writeString(folder.resolve("c.yaml"), "inventory: {survive: cluster}");
      until(
          () ->
              assertThat(apply(group, file, "--dry-run").output())
                  .contains("cannot be undone: class inventory can never go back"));
    }
  }

  @Test
  void soDoesAddingAClusterThatCannotBeTheStandbyThatItWouldBe() throws IOException {
    try (var group = new LocalGroup(folder, null, null)) {
      String host = group.hosts.get(0).httpUrl();
      until(
          () ->
              assertThat(tenure("config", "add", "deu", "--host", host).output())
                  .contains("class escrow would stop saving in use", "standby deu", "--force"));
      assertThat(group.client(0).get("/v1/config", Map.class).get("version")).isEqualTo(1);

      until(
          () ->
              assertThat(tenure("config", "add", "deu", "--force", "--host", host).status())
                  .isZero());
    }
  }

  private Path file(String name, String keys) throws IOException {
    return Files.writeString(
        folder.resolve(name + ".yaml"), "inventory: {survive: rack, " + keys + "}");
  }

  private static Ran apply(LocalGroup group, Path file, String... options) {
    Stream<Object> command =
        Stream.of("class", "apply", file, "--host", group.hosts.get(0).httpUrl());
    return tenure(Stream.concat(command, Stream.of(options)).toArray());
  }
}
