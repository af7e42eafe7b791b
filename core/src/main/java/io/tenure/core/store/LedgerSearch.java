package io.tenure.core.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds what the {@link Ledger} and the {@link Echo}es have of one segment's unreadable frames. */
final class LedgerSearch {
  /** A frame is listed by the next sync or within a second, so not far into later segments. */
  private static final int MOST_BYTES_AHEAD = 8 << 20;

  private final Segments segments;
  private final Segment segment;
  private final ByteBuffer contents;
  private final NavigableMap<Long, Listed> unreadable = new TreeMap<>();
  private final List<Echo.Front> restorable = new ArrayList<>();

  LedgerSearch(Segments segments, Segment segment, ByteBuffer contents) {
    this.segments = segments;
    this.segment = segment;
    this.contents = contents;
    search(segment, contents);
    long left = MOST_BYTES_AHEAD;
    for (Segment later : segments.all()) {
      if (later.number() > segment.number() && left > 0 && !segments.isCold(later)) {
        var in = ByteBuffer.allocate((int) Math.min(left, later.file.size()));
        later.read(0, in);
        search(later, in.flip());
        left -= in.limit();
      }
    }
  }

  /** Puts back the fronts that an echo had. Says whether there were any. */
  boolean restoreBelow(int syncedEnd) {
    for (Echo.Front front : restorable) {
      var patch =
          new Parity.Patch(Segment.offsetOf(front.address()), ByteString.copyFrom(front.bytes()));
      if (patch.end() <= Math.min(syncedEnd, contents.limit())) {
        segment.restore(contents, patch);
      }
    }
    return segment.restored;
  }

  /** In order. There may have been other frames among them. */
  Collection<Listed> between(int fromOffset, int toOffset) {
    long from = Segment.address(segment.number(), fromOffset);
    return unreadable.subMap(from, from + toOffset - fromOffset).values();
  }

  private void search(Segment searched, ByteBuffer in) {
    int at = searched.seek(in, SegmentHeader.BYTES);
    for (; at < in.limit(); at = searched.seek(in, at + Frames.bytesAt(in, at))) {
      boolean isCall = Frames.op(in, at) == Frame.Op.ROLL_CALL;
      ByteString body = isCall || Echo.is(in, at) ? Frames.body(in, at) : null;
      if (body != null && isCall) {
        Listed.decode(body).stream()
            .filter(line -> line.what() != Listed.What.COMMIT && isUnreadable(line.address()))
            .forEach(line -> unreadable.put(line.address(), line));
      } else if (body != null) {
        var echo = new Echo(body);
        if (echo.addresses().stream().anyMatch(this::isUnreadable)) {
          restorable.addAll(echo.restore(segments));
        }
      }
    }
  }

  private boolean isUnreadable(long address) {
    int offset = Segment.offsetOf(address);
    return Segment.numberOf(address) == segment.number()
        && !Frames.startsAt(contents, offset, segment.tag(offset));
  }
}
