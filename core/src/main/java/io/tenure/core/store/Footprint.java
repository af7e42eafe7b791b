package io.tenure.core.store;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.ErrorCode;

/**
 * How much of the heap the store takes, as it replays its log from a segment to an address.
 *
 * @param besideBytes what the host's other logs have taken so far
 */
record Footprint(
    Logs logs, Segments segments, long firstSegment, long end, long heapBytes, long besideBytes) {

  /** Ends a replay that has come to this address, before it runs out of heap. */
  void requireRoom(int replicas, long address) {
    long kept = logs.keptBytes.get() - besideBytes + replicas * Memory.MAPPED_SHARD_BYTES;
    if (besideBytes + kept > Memory.startableBytes(heapBytes)) {
      throw new Refusal(
          ErrorCode.INVALID,
          Memory.tooSmall(heapBytes, besideBytes + (long) (kept / shareBefore(address))));
    }
  }

  /** Of the log's bytes. */
  private double shareBefore(long address) {
    long read = Segment.offsetOf(address);
    long all = Math.max(read, Segment.offsetOf(end));
    for (Segment next : segments.all()) {
      if (next.number() > firstSegment) {
        all += next.header.previousEnd();
        read += next.number() <= Segment.numberOf(address) ? next.header.previousEnd() : 0;
      }
    }
    return (double) read / all;
  }
}
