package io.tenure.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Draws draws = new Draws(Workload.standard(), random);

  @Test
  void theExampleFileIsTheStandardWorkload() {
    assertThat(Workload.read(Path.of("../examples/standard-workload.yaml")))
        .usingRecursiveComparison()
        .ignoringFields("file")
        .isEqualTo(Workload.standard());
  }

  @Test
  void aBadFigureIsRefusedWithItsLine(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("w.yaml"), "rate: 5\nroaming-share: 3\n");
    assertThatThrownBy(() -> Workload.read(file)).hasMessageContaining("w.yaml:2: roaming-share");
  }

  @Test
  void stepsChangeTheRateInOrder(@TempDir Path folder) throws IOException {
    String steps = "steps: [{from: 2s, rate: 50}, {from: %s, rate: 7}]\n";
    Path file = Files.writeString(folder.resolve("w.yaml"), "rate: 5\n" + steps.formatted("4s"));
    Workload workload = Workload.read(file);
    assertThat(IntStream.of(-1, 1, 2, 3, 4).mapToObj(at -> workload.rateAt(at * 1_000_000_000L)))
        .containsExactly(5.0, 5.0, 50.0, 50.0, 7.0);
    Files.writeString(file, steps.formatted("1s"));
    assertThatThrownBy(() -> Workload.read(file)).hasMessageContaining("steps go in order");
  }

  @Test
  void fourteenClustersAreUneven() {
    List<String> names = IntStream.range(0, 14).mapToObj(n -> "c" + n).toList();
    Map<String, List<String>> hosts =
        names.stream().collect(Collectors.toMap(Function.identity(), _ -> List.of("h:1")));
    List<Region> regions =
        Regions.of(Workload.standard(), List.of("c1"), () -> new Regions.Found(null, names, hosts));
    assertThat(regions.getFirst().share()).isCloseTo(0.18, within(0.01));
    assertThat(regions.getLast().share()).isCloseTo(0.02, within(0.002));
    assertThat(regions).filteredOn(Region::driven).containsExactly(regions.get(1));
  }

  @Test
  void statesHaveTheStatedMedianAndTail() {
    int[] sizes = IntStream.generate(draws::inventoryBytes).limit(100_000).sorted().toArray();
    assertThat(sizes[50_000]).isCloseTo(1536, within(50));
    assertThat(sizes[99_000]).isCloseTo(24 << 10, within(1_500));
  }

  @Test
  void popularityFollowsZipf() {
    var counts = new int[1_000];
    IntStream.range(0, 1_000_000).forEach(_ -> counts[draws.zipf(counts.length, 0.6)]++);
    assertThat((double) counts[3] / counts[39]).isCloseTo(Math.pow(10, 0.6), within(0.3));
  }

  @Test
  void stripesCoverAPoolOnce() {
    assertThat(
            IntStream.range(0, 7)
                .mapToObj(number -> new Stripe(number, 7))
                .flatMapToInt(stripe -> IntStream.range(0, stripe.size(100)).map(stripe::index))
                .sorted()
                .toArray())
        .isEqualTo(IntStream.range(0, 100).toArray());
  }

  @Test
  void onlyTheBytesThatWereWrittenPass() {
    ByteString state = States.make("p", 3, 200, random);
    assertThat(States.genuine("p", 3, state)).isTrue();
    assertThat(States.genuine("q", 3, state)).isFalse();
    assertThat(States.genuine("p", 4, state)).isFalse();
    assertThat(States.genuine("p", 3, state.substring(0, 199))).isFalse();
    assertThat(States.genuine("p", 3, ByteString.EMPTY)).isFalse();
    for (int at = 0; at < state.size(); at++) {
      byte[] damaged = state.toByteArray();
      damaged[at] ^= 1;
      assertThat(States.genuine("p", 3, ByteString.copyFrom(damaged))).isFalse();
    }
  }
}
