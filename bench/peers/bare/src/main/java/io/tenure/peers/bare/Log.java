package io.tenure.peers.bare;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.random.RandomGenerator;

/** Group commit at its cheapest: one file, overwritten in a ring, and never compacted. */
final class Log {
  private static final int RING_BYTES = 64 << 20;
  private static final int SLICE_BYTES = 64 << 10;

  private record Change(int bytes, Runnable synced) {}

  private final BlockingQueue<Change> waiting = new LinkedBlockingQueue<>();
  private final ByteBuffer filler = ByteBuffer.allocateDirect(SLICE_BYTES);
  private final FileChannel file;
  private int offset;

  Log(Path path, Runnable afterEachSync) throws IOException {
    file = FileChannel.open(path, CREATE_NEW, WRITE);
    for (var random = RandomGenerator.getDefault(); filler.hasRemaining(); ) {
      filler.putLong(random.nextLong());
    }
    writeAndSync(RING_BYTES);
    Threads.start(
        () -> {
          while (file.isOpen()) {
            commitWaiting();
            afterEachSync.run();
          }
        });
  }

  void append(int bytes, Runnable synced) {
    waiting.add(new Change(bytes, synced));
  }

  private void commitWaiting() throws IOException, InterruptedException {
    var group = new ArrayList<>(List.of(waiting.take()));
    waiting.drainTo(group);
    writeAndSync(group.stream().mapToLong(Change::bytes).sum());
    group.forEach(change -> change.synced().run());
  }

  private void writeAndSync(long bytes) throws IOException {
    for (long left = bytes; left > 0; ) {
      int length = (int) Math.min(left, Math.min(SLICE_BYTES, RING_BYTES - offset));
      int written = file.write(filler.clear().limit(length), offset);
      offset = (offset + written) % RING_BYTES;
      left -= written;
    }
    file.force(false);
  }
}
