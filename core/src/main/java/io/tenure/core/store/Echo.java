package io.tenure.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A frame from which the fronts of earlier ones, their headers, keys and heads, can be restored. It
 * lists them, and has their bytes end to end, folded by XOR to a fixed width. So it is a plain copy
 * of a few fronts and the parity of many, and either way restores all that one bad stretch took.
 *
 * <p>It is written as a {@code MOVED} frame at position zero, where no record can be. Every release
 * passes over that.
 */
final class Echo {
  /** The longest bad stretch of the log that is sure to be restored. */
  private static final int STRETCH_BYTES = 4 * Batch.PAGE_BYTES;

  /** The checksum is listed, and the tag follows from the address, so neither is folded. */
  private static final int FOLDED_FROM = Frames.TAG + Integer.BYTES;

  private static final int PLACE_BYTES = 16;

  /** A frame without its body, as it was before it could be marked as opening a batch. */
  record Front(long address, ByteBuffer bytes) {}

  /** Where a front is in the log, and in the fold. */
  private record Place(long address, int bytes, int checksum, int foldedAt) {}

  private final List<Place> places = new ArrayList<>();
  private final ByteString fold;

  Echo(ByteString body) {
    ByteBuffer in = body.asReadOnlyByteBuffer();
    for (int left = in.getInt(), foldedAt = 0; left > 0; left--) {
      places.add(new Place(in.getLong(), in.getInt(), in.getInt(), foldedAt));
      foldedAt += places.getLast().bytes() - FOLDED_FROM;
    }
    fold = ByteString.copyFrom(in);
  }

  static boolean is(ByteBuffer in, int at) {
    return Frames.op(in, at) == Frame.Op.MOVED && Frames.position(in, at) == 0;
  }

  /**
   * The most that a fold needs: a bad stretch also takes the rest of the fronts at both of its
   * ends.
   */
  static int widthFor(int longestFront) {
    return STRETCH_BYTES + 2 * longestFront;
  }

  /** Of the chosen fronts. Its body is a view of the array, which has room for them all. */
  static Frame of(Fronts fronts, IntList chosen, byte[] room) {
    ByteBuffer out = ByteBuffer.wrap(room).putInt(chosen.size());
    for (int i = 0; i < chosen.size(); i++) {
      int front = chosen.getInt(i);
      int bytes = fronts.length(front);
      out.putLong(fronts.address(front)).putInt(bytes);
      out.putInt(fronts.bytes().getInt(Fronts.frameOf(front) + Frames.CHECKSUM));
    }
    int fold = out.position();
    int width = width(fronts, chosen);
    Arrays.fill(room, fold, fold + width, (byte) 0);
    for (int i = 0, to = 0; i < chosen.size(); i++) {
      int front = chosen.getInt(i);
      to = foldIn(fronts.bytes(), Fronts.frameOf(front), room, fold, width, to);
    }
    ByteString body = UnsafeByteOperations.unsafeWrap(room, 0, fold + width);
    return Frame.loose(Frame.Op.MOVED, 0, ShardEntry.newBuilder().setBody(body).build());
  }

  /** No less than one bad stretch can take of them, so that no two of those overlap. */
  private static int width(Fronts fronts, IntList chosen) {
    int all = 0;
    int inStretch = 0;
    int most = 0;
    int longest = 0;
    boolean inOrder = true;
    long before = 0;
    for (int last = 0, first = 0; last < chosen.size(); last++) {
      long address = fronts.address(chosen.getInt(last));
      int bytes = fronts.length(chosen.getInt(last)) - FOLDED_FROM;
      inOrder &= address > before;
      before = address;
      all += bytes;
      longest = Math.max(longest, bytes);
      inStretch += bytes;
      while (fronts.endAddress(chosen.getInt(first)) + STRETCH_BYTES <= address) {
        inStretch -= fronts.length(chosen.getInt(first++)) - FOLDED_FROM;
      }
      most = Math.max(most, inStretch);
    }
    // The frames of a copied tail come late.
    return Math.min(all, inOrder ? Math.max(STRETCH_BYTES, most) : widthFor(longest));
  }

  /** The most that the body of an echo of them can take. */
  static int mostBytes(Fronts fronts, IntList chosen) {
    return Integer.BYTES + chosen.size() * PLACE_BYTES + fronts.end();
  }

  List<Long> addresses() {
    return places.stream().map(Place::address).toList();
  }

  /** The fronts that the log has lost, as far as they pass their own checksums again. */
  List<Front> restore(Segments segments) {
    byte[] left = fold.toByteArray();
    var lost = new ArrayList<Place>();
    for (Place place : places) {
      Segment segment = segments.at(place.address());
      if (segment != null) {
        int offset = Segment.offsetOf(place.address());
        var bytes = ByteBuffer.allocate(place.bytes());
        segment.read(offset, bytes);
        if (FlippedBit.soundOrCorrected(bytes, 0, segment.tag(offset))) {
          Frames.clearBatchMark(bytes, 0);
          foldIn(bytes, 0, left, 0, left.length, place.foldedAt() % left.length);
        } else {
          lost.add(place);
        }
      }
    }
    var restored = new ArrayList<Front>();
    for (Place place : lost) {
      int tag =
          Objects.requireNonNull(segments.at(place.address()))
              .tag(Segment.offsetOf(place.address()));
      var bytes = ByteBuffer.allocate(place.bytes()).putInt(place.checksum()).putInt(tag);
      for (int at = place.foldedAt(); bytes.hasRemaining(); at++) {
        bytes.put(left[at % left.length]);
      }
      if (Frames.startsAt(bytes, 0, tag)) {
        restored.add(new Front(place.address(), bytes.flip()));
      }
    }
    return restored;
  }

  /** Into a fold that begins at an offset of an array. Returns where in it the next one goes. */
  private static int foldIn(ByteBuffer in, int at, byte[] out, int fold, int width, int to) {
    int bytes = (int) Frames.frontBytesAt(in, at) - FOLDED_FROM;
    int before = Math.min(bytes, width - to);
    int from = in.arrayOffset() + at + FOLDED_FROM;
    Parity.xor(in.array(), from, out, fold + to, before);
    Parity.xor(in.array(), from + before, out, fold, bytes - before);
    return to + before == width ? bytes - before : to + bytes;
  }
}
