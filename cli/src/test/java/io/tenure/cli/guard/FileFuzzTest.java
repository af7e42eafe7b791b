package io.tenure.cli.guard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.certs.Authority;
import io.tenure.cli.file.StrictFile;
import io.tenure.cli.host.HostFile;
import io.tenure.cli.lab.RoundTrips;
import io.tenure.placement.Rule;
import io.tenure.placement.RuleSyntaxException;
import io.tenure.protocol.tls.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.AfterProperty;
import net.jqwik.api.lifecycle.BeforeProperty;

/** A spoilt rule or file is read, or refused in words; never with a stack trace. */
class FileFuzzTest {
  private static final String LAB =
      """
      clusters:
        use: {hosts: 4, racks: 2, tags: {disk: ssd}}
        deu: {hosts: 3, rack-sizes: [2, 1], quota: 1GiB}
      joined: [use, deu]
      machines: [a, b]
      rtt: azure
      shards: 8
      heap: 256MiB
      hosts: {use/h1: {quota: 2GiB}}
      settings: {gossip-interval: 2s, standing: 20s}
      classes:
        escrow: {replicas: 3, survive: cluster, rules: [at most 1 per rack], standbys: {use: [deu]}}
      """;
  private static final String PLACE =
      """
      hosts:
        - {name: h1, tags: {rack: r1, freedisk: 10GiB}}
        - {name: h2, tags: {rack: r2, freedisk: 20GiB}}
      replicas: 2
      rules: [at most 1 per rack, prefer freedisk > 15GiB]
      existing: [h1]
      unavailable: []
      shards: 2
      """;
  private static final String WORKLOAD =
      """
      mode: open
      duration: 60s
      rate: 1000
      objects: 100000
      zipf: 0.6
      state-median: 1536B
      hold-min: 20ms
      writes-max: 3
      escrow-share: 0.15
      """;
  private static final String HISTORY =
      """
      {"tenureHistory":1}
      {"op":"activate","cluster":"use","session":1,"object":"a/b","startUs":1,"endUs":2,"epoch":3,"outcome":"OK"}
      """;
  private static final List<String> RULES =
      List.of(
          "prefer at most 1 per rack",
          "freedisk >= 15%",
          "exactly 2 where disk not in (ssd, 'a b')",
          "at least 1 where freedisk > 200GiB",
          "host != use/h17");

  private Path folder;
  private String certificate;

  @BeforeProperty
  void prepare() throws IOException {
    folder = Files.createTempDirectory("fuzz");
    certificate =
        Authority.create(folder, Duration.ofDays(1))
            .issue(new Identity(Identity.Kind.HOST, "h1"), List.of("localhost"), Instant.MAX)
            .text();
  }

  @AfterProperty
  void tidy() throws IOException {
    try (var files = Files.list(folder)) {
      files.forEach(file -> file.toFile().delete());
    }
    Files.delete(folder);
  }

  @Property(seed = "1")
  void rules(@ForAll Random random) {
    var mischief = new Mischief(random);
    String text = new String(spoil(mischief, mischief.pick(RULES)), UTF_8);
    try {
      String printed = Rule.parse(text).toString();
      assertThat(Rule.parse(printed)).hasToString(printed);
    } catch (RuleSyntaxException refused) {
      assertThat(refused).message().isNotBlank();
    }
  }

  @Property(seed = "1")
  void files(@ForAll Random random) throws IOException {
    var mischief = new Mischief(random);
    switch (random.nextInt(7)) {
      case 0 -> run(mischief, LAB, "lab", "plan");
      case 1 -> run(mischief, PLACE, "place");
      // With no lab there, it stops as soon as it has read the file.
      case 2 -> run(mischief, WORKLOAD, "load", "--dir=" + folder);
      case 3 -> run(mischief, HISTORY, "check");
      case 4 -> run(mischief, certificate, "certs", "show");
      case 5 -> read(mischief, "region,use,deu\nuse,0,90\ndeu,91.5,0\n", RoundTrips::read);
      default ->
          read(
              mischief,
              "cluster: use\nname: h1\njoin: [a:1]\ntags: {rack: r1}\nquota: 1GiB\nsettings: {standing: 20s}\n",
              file -> StrictFile.read(file, HostFile.class));
    }
  }

  private void run(Mischief mischief, String sample, String... command) throws IOException {
    Path file = write(mischief, sample);
    Object[] words = new Object[command.length + 1];
    System.arraycopy(command, 0, words, 0, command.length);
    words[command.length] = file;
    assertThat(LocalGroup.tenure(words).output())
        .as(new String(Files.readAllBytes(file), UTF_8))
        .isNotBlank()
        .doesNotContain("\tat ");
  }

  private void read(Mischief mischief, String sample, Consumer<Path> reader) throws IOException {
    Path file = write(mischief, sample);
    try {
      reader.accept(file);
    } catch (CommandFailure refused) {
      assertThat(refused).hasMessageStartingWith(file.toString());
    }
  }

  private Path write(Mischief mischief, String sample) throws IOException {
    return Files.write(folder.resolve("input"), spoil(mischief, sample));
  }

  private static byte[] spoil(Mischief mischief, String sample) {
    String text = sample;
    for (int left = mischief.random().nextInt(3); left > 0; left--) {
      text = mischief.spoilWord(text);
    }
    byte[] bytes = text.getBytes(UTF_8);
    return text.equals(sample) ? mischief.spoilBytes(bytes) : bytes;
  }
}
