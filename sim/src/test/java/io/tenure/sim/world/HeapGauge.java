package io.tenure.sim.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** Measures hosts' heaps again and again, and fails the test at the first that would not fit. */
public final class HeapGauge {
  public static final long HEAP_BYTES = 160 << 20;

  /** So many of the largest states would fill the heap twice. */
  public static final int STATES = (int) (2 * HEAP_BYTES / Limits.STATE_BYTES);

  private final World world;
  private final List<Machine<?>> hosts;
  private final Duration period;

  private HeapGauge(World world, Collection<? extends Machine<?>> hosts, Duration period) {
    this.world = world;
    this.hosts = List.copyOf(hosts);
    this.period = period;
  }

  public static void watch(World world, Collection<? extends Machine<?>> hosts, Duration period) {
    new HeapGauge(world, hosts, period).measure();
  }

  /** A state that shares no memory with another. Zeros take none on a simulated disk. */
  public static ByteString largestState() {
    return ByteString.copyFrom(new byte[Limits.STATE_BYTES]);
  }

  /** The last quarter is left to the collector, and to what a task needs while it runs. */
  public static void assertFits(Machine<?> host) {
    assertThat(host.reachableBytes() >> 20)
        .as("MiB in the heap of %s", host)
        .isLessThan((host.heapBytes() >> 20) * 3 / 4);
  }

  private void measure() {
    hosts.forEach(HeapGauge::assertFits);
    world.after(period, this::measure);
  }
}
