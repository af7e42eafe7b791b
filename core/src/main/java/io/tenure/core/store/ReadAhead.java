package io.tenure.core.store;

import io.tenure.core.port.Disk;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the log as {@link Log} does, but first from what other threads were asked to read. */
final class ReadAhead {
  /** The largest page of a copy. */
  static final int MOST_BYTES = 1 << 20;

  /** More piles up only if reads came too late, or their records changed. */
  private static final int MOST_KEPT_BYTES = 2 * MOST_BYTES;

  private final Log log;
  private final Long2ObjectMap<ByteBuffer> byAddress = new Long2ObjectOpenHashMap<>(0);
  private Async<Done> latest = Async.DONE;

  ReadAhead(Log log) {
    this.log = log;
  }

  void begin(List<Row> rows, boolean withBodies) {
    var buffers = new Long2ObjectOpenHashMap<ByteBuffer>(2 * rows.size());
    for (Row row : rows) {
      if (withBodies) {
        buffers.put(row.bodyAt(), ByteBuffer.allocate(row.bodyBytes()));
      }
      if (!withBodies || !row.isOneFrame()) {
        buffers.put(row.headAt(), ByteBuffer.allocate(row.headBytes()));
      }
    }
    var reads = new ArrayList<Disk.Read>();
    buffers.forEach((address, buffer) -> log.addRead(reads, address, buffer.duplicate()));
    if (!reads.isEmpty()) {
      latest = log.readElsewhere(reads);
      latest.always(
          () -> {
            if (byAddress.values().stream().mapToInt(ByteBuffer::capacity).sum()
                > MOST_KEPT_BYTES) {
              byAddress.clear();
            }
            byAddress.putAll(buffers);
          });
    }
  }

  /** The reads that were begun last. */
  Async<Done> latest() {
    return latest;
  }

  @Nullable ByteBuffer front(long address, int bytes) {
    ByteBuffer in = byAddress.remove(address);
    return in != null && log.complete(address, in) ? in : log.front(address, bytes);
  }

  @Nullable ByteBuffer whole(long address, int bytes) {
    ByteBuffer in = byAddress.remove(address);
    return in != null && log.completeWhole(address, in) ? in : log.whole(address, bytes);
  }
}
