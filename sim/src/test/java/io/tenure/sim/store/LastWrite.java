package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.sim.world.SimDisk;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Aims damage at a store's last write and its mark, by comparing the disk with its earlier self.
 */
public final class LastWrite {
  private static final String LOG = "log-1";
  private static final List<String> MARKS = List.of("mark-0", "mark-1");

  private final SimDisk disk;
  private final Map<String, ByteString> before = new HashMap<>();

  public LastWrite(SimDisk disk) {
    this.disk = disk;
  }

  /** The write has yet to begin. The latest call counts. */
  public void comesNext() {
    disk.list().forEach(file -> before.put(file, disk.contents(file)));
  }

  public void spoil(SimDisk.Spoiling how) {
    disk.spoil(LOG, firstChange(LOG), 4096, how);
  }

  public void spoilMark() {
    List<String> written = MARKS.stream().filter(mark -> firstChange(mark) >= 0).toList();
    assertThat(written).hasSize(1);
    disk.spoil(written.getFirst(), 0, 4096, SimDisk.Spoiling.GARBLED);
  }

  private int firstChange(String file) {
    return Arrays.mismatch(
        Objects.requireNonNull(before.get(file)).toByteArray(), disk.contents(file).toByteArray());
  }
}
