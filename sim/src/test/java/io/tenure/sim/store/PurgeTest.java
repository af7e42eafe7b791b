package io.tenure.sim.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PurgeTest {
  private final Rig rig = new Rig(1, 64L << 20);

  /** With more writes, there are spare files and ones that are used again. */
  @ParameterizedTest
  @ValueSource(ints = {42, 3_000})
  void noFileKeepsAReplacedStateAndNoRecordIsLost(int writes) {
    var live = new HashMap<Integer, ByteString>();
    var replaced = new ArrayList<String>();
    for (int write = 0; write < writes; write++) {
      int key = rig.random.nextInt(40);
      ByteString old = live.put(key, rig.put(key % 3, key, 3_000).getBody());
      if (old != null) {
        replaced.add(old.substring(0, 16).toString(ISO_8859_1));
      }
      if (write % 4 == 0) {
        rig.sync();
      }
    }
    rig.sync();
    assertThat(replaced).anyMatch(files()::contains);

    var purged = new Async<Done>();
    rig.store().purge(() -> purged.complete(Done.DONE));
    rig.world.await(purged);

    assertThat(replaced).noneMatch(files()::contains);
    rig.machine.kill();
    assertThat(replaced).as("after a power cut").noneMatch(files()::contains);
    rig.restart();
    live.forEach(
        (key, state) -> assertThat(rig.replica(key % 3).body(Rig.key(key))).isEqualTo(state));
  }

  private String files() {
    SimDisk disk = rig.machine.disk();
    return disk.list().stream()
        .map(name -> disk.contents(name).toString(ISO_8859_1))
        .collect(Collectors.joining());
  }
}
