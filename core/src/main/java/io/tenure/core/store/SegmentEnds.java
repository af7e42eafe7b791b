package io.tenure.core.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A mark's copy of the two ends of the newest segment: the header, without which no frame of it can
 * be read, and the {@link LastPage} with any small writes that were under way.
 *
 * @param synced the offset up to which the file itself had synced
 */
record SegmentEnds(String file, SegmentHeader header, int synced, Parity.Patch end) {
  /** Null for a mark of release 0.3.0 or earlier, which has none. */
  static @Nullable SegmentEnds of(MarkFiles.@Nullable Mark mark) {
    if (mark == null || mark.note().getKey().isEmpty()) {
      return null;
    }
    ByteBuffer key = ByteBuffer.wrap(mark.note().getKey().toByteArray());
    SegmentHeader header = Objects.requireNonNull(SegmentHeader.parse("of a mark", key, 0));
    int offset = key.position(SegmentHeader.BYTES).getInt();
    int synced = key.getInt();
    return new SegmentEnds(
        UTF_8.decode(key).toString(),
        header,
        synced,
        new Parity.Patch(offset, mark.note().getBody()));
  }

  /** In the key and the body, which a roll call does not use. */
  ShardEntry addTo(ShardEntry rollCall) {
    var offsets = ByteBuffer.allocate(2 * Integer.BYTES).putInt(end.offset()).putInt(synced);
    ByteString key =
        header
            .bytes()
            .concat(ByteString.copyFrom(offsets.flip()))
            .concat(ByteString.copyFromUtf8(file));
    return rollCall.toBuilder().setKey(key).setBody(end.bytes()).build();
  }

  List<Parity.Patch> patches() {
    return List.of(new Parity.Patch(0, header.bytes()), end);
  }
}
