package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Three hosts, none of which can relieve another, are filled until they refuse. */
@ParameterizedClass(name = "{0} shard loops")
@ValueSource(ints = {1, 2})
class DiskBoundTest {
  private static final long MIB = 1 << 20;
  private static final long BOUND = 20 * MIB;
  private static final String RULE = "freedisk > 20MiB";

  private final LongSummaryStatistics free = new LongSummaryStatistics();
  private final List<String> refusals = new ArrayList<>();
  private final Rig rig;
  private final SimClient client;

  DiskBoundTest(int loops) {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    group.giveLoops(_ -> loops);
    group.addCluster("use", 3, 3);
    group.init(8);
    group.found(List.of("use"), Rig.classes(BY_RACK, RULE));
    rig = new Rig(group, "use").settle();
    // A store sizes its segments for the disk that it starts on.
    rig.hosts().forEach(host -> host.disk().capacity(64 * MIB));
    rig.hosts().forEach(Machine::restart);
    rig.settle();
    rig.hosts().forEach(host -> host.disk().watch(_ -> free.accept(host.disk().freeBytes())));
    client = rig.group.client("use");
  }

  @Test
  void writesUnderWayDoNotPassTheBound() {
    int saved = fill(40, 100_000);

    assertThat(free.getMin()).isGreaterThan(BOUND);
    assertThat(saved * 100_000L).as("bytes saved").isGreaterThan((64 * MIB - BOUND) / 2);
  }

  @Test
  void norDoGrantsAndReleasesOfEveryObject() {
    int saved = fill(200, 1_000);
    long compactions = rig.world.probe("store_swept");
    refusals.clear();

    for (int first = 0; first < 2 * saved; first += 200) {
      together(
          first,
          200,
          n -> client.activate(Rig.CLASS, rig.id(n % saved), Claim.FAIL).then(client::release));
    }

    assertThat(refusals).isEmpty();
    assertThat(rig.world.probe("store_swept")).isGreaterThan(compactions);
    assertThat(free.getMin()).isGreaterThan(BOUND);
  }

  /** Saves new objects, so many at a time, until some are refused. Returns how many came before. */
  private int fill(int atOnce, int bytes) {
    var state = ByteString.copyFrom(new byte[bytes]);
    int saved = -atOnce;
    while (refusals.isEmpty()) {
      saved += atOnce;
      together(saved, atOnce, n -> create(n).then(held -> client.writeAndRelease(held, state)));
    }
    rig.world.runFor(ofSeconds(3));
    assertThat(refusals).anyMatch(refusal -> refusal.contains(RULE));
    return saved;
  }

  private Async<Holding> create(int object) {
    return client.activate(Rig.CLASS, rig.id(object), Claim.FAIL.orCreate());
  }

  private void together(int first, int count, IntFunction<Async<?>> call) {
    List<Async<Boolean>> calls =
        IntStream.range(first, first + count)
            .mapToObj(call)
            .map(each -> each.map(_ -> true).recover(no -> Async.of(refusals.add(no.reason()))))
            .toList();
    calls.forEach(rig.world::await);
  }
}
