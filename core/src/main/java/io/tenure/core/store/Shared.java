package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import java.nio.ByteBuffer;

/** What the replicas of one store have in common, in memory. */
final class Shared {
  final Segments segments;
  final States states = new States();
  final EntryPool entries = new EntryPool();
  final RecentHeads recent = new RecentHeads();
  final Commits commits;

  /** For the {@link HighWater}. */
  boolean hasNewReplica;

  private ByteBuffer key = ByteBuffer.allocate(64);

  Shared(Scheduler scheduler, Segments segments) {
    this.segments = segments;
    commits = new Commits(scheduler, entries, states);
  }

  /** The key from the start of a buffer, until the next call. */
  ByteBuffer flat(ByteString bytes) {
    if (key.capacity() < bytes.size()) {
      key = ByteBuffer.allocate(bytes.size());
    }
    bytes.copyTo(key.array(), 0);
    return key;
  }
}
