package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A frame near the start of a segment, which has the headers of earlier ones and their files'
 * names. Without it, one bad sector would cost all of a segment.
 *
 * <p>It is written as an {@link Echo} of no frames, which every release passes over.
 */
final class HeaderCopies {
  private static final int LINE_BYTES = Long.BYTES + SegmentHeader.COPY_BYTES;

  private HeaderCopies() {}

  static Frame of(List<Segment> segments) {
    var out = ByteBuffer.allocate(Integer.BYTES + segments.size() * LINE_BYTES).putInt(0);
    for (Segment segment : segments) {
      out.putLong(Spares.numberOf(segment.name));
      segment.header.bytes().substring(0, SegmentHeader.COPY_BYTES).copyTo(out);
    }
    ByteString body = ByteString.copyFrom(out.flip());
    return Frame.loose(Frame.Op.MOVED, 0, ShardEntry.newBuilder().setBody(body).build());
  }

  /** By file, the header of its latest use that these segments tell of. */
  static Map<String, SegmentHeader> in(List<Segment> segments) {
    var headers = new HashMap<String, SegmentHeader>();
    long replayFrom = segments.stream().mapToLong(each -> each.header.replayFrom()).max().orElse(0);
    for (Segment segment : segments.stream().filter(each -> each.number() >= replayFrom).toList()) {
      ByteBuffer in = body(segment).asReadOnlyByteBuffer();
      for (int at = Integer.BYTES; at < in.limit(); at += LINE_BYTES) {
        String file = Spares.nameOf(in.getLong(at));
        SegmentHeader header = SegmentHeader.parse(file, in, at + Long.BYTES);
        if (header != null) {
          headers.merge(file, header, (one, other) -> one.number() > other.number() ? one : other);
        }
      }
    }
    return headers;
  }

  /** Empty if the segment has no sound one. */
  private static ByteString body(Segment segment) {
    var in = ByteBuffer.allocate(Math.toIntExact(segment.file.size()));
    segment.read(0, in);
    int at = segment.seek(in.flip(), SegmentHeader.BYTES);
    for (; at < in.limit(); at = segment.seek(in, at + Frames.bytesAt(in, at))) {
      ByteString body = Echo.is(in, at) ? Frames.body(in, at) : null;
      if (body != null && new Echo(body).addresses().isEmpty()) {
        return body;
      }
    }
    return ByteString.EMPTY;
  }
}
