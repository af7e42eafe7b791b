package io.tenure.core.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds what the {@link Ledger} says of one segment's unreadable frames. */
final class LedgerSearch {
  /** A frame is listed by the next sync or within a second, so not far into later segments. */
  private static final int MOST_BYTES_AHEAD = 8 << 20;

  private final Segment segment;
  private final ByteBuffer contents;
  private final NavigableMap<Long, Listed> unreadable = new TreeMap<>();

  LedgerSearch(Segments segments, Segment segment, ByteBuffer contents) {
    this.segment = segment;
    this.contents = contents;
    search(segment, contents);
    long left = MOST_BYTES_AHEAD;
    for (Segment later : segments.all()) {
      if (later.number() > segment.number() && left > 0) {
        var in = ByteBuffer.allocate((int) Math.min(left, later.file.size()));
        later.read(0, in);
        search(later, in.flip());
        left -= in.limit();
      }
    }
  }

  /** In order. There may have been other frames among them. */
  Collection<Listed> between(int fromOffset, int toOffset) {
    long from = Segment.address(segment.number(), fromOffset);
    return unreadable.subMap(from, from + toOffset - fromOffset).values();
  }

  private void search(Segment searched, ByteBuffer in) {
    int at = searched.seek(in, SegmentHeader.BYTES);
    for (; at < in.limit(); at = searched.seek(in, at + FrameCodec.bytesAt(in, at))) {
      boolean isCall = FrameCodec.decode(in, at, ByteString.EMPTY).op() == Frame.Op.ROLL_CALL;
      ByteString lines = isCall ? FrameCodec.body(in, at) : null;
      if (lines != null) {
        Listed.decode(lines).stream()
            .filter(this::isUnreadable)
            .forEach(line -> unreadable.put(line.address(), line));
      }
    }
  }

  private boolean isUnreadable(Listed line) {
    int offset = Segment.offsetOf(line.address());
    return line.what() != Listed.What.COMMIT
        && Segment.numberOf(line.address()) == segment.number()
        && !FrameCodec.startsAt(contents, offset, segment.tag(offset));
  }
}
