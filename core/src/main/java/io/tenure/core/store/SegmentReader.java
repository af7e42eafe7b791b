package io.tenure.core.store;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads segments for recovery, having mended what the commit mark and {@link Parity} can. Bad bytes
 * that the mark or a later batch shows to have synced are damage, and reading goes on after them.
 * Any others may be a torn write, which nobody was told of, and the log ends there.
 */
final class SegmentReader {
  private final Segments segments;
  private final Echoes echoes;
  private final Recovery recovery;
  private final long markedEnd;
  private final boolean marksLost;
  private final @Nullable SegmentEnds markedEnds;
  private ByteBuffer in = ByteBuffer.allocate(0);
  private boolean endIsProven;

  /**
   * @param marksLost whether any of the log may have been acknowledged, for all that is known
   */
  SegmentReader(
      Segments segments,
      Echoes echoes,
      Recovery recovery,
      MarkFiles.@Nullable Mark mark,
      boolean marksLost) {
    this.marksLost = marksLost;
    this.segments = segments;
    this.echoes = echoes;
    this.recovery = recovery;
    markedEnd = mark == null ? 0 : mark.end();
    markedEnds = SegmentEnds.of(mark);
  }

  /** For a segment whose end its successor gives. */
  void readSealed(Segment segment, int end) {
    load(segment);
    in.limit(Math.min(in.limit(), end));
    read(segment, end, end);
  }

  /** For a segment with no successor. Returns the offset at which its frames end. */
  int readOpen(Segment segment) {
    load(segment);
    var batches = new IntArrayList();
    var frameEnds = IntArrayList.of(SegmentHeader.BYTES);
    int syncedEnd = SegmentHeader.BYTES;
    int lastFrame = 0;
    for (int at = segment.seek(in, syncedEnd); at < in.limit(); ) {
      lastFrame = at;
      if (Frames.opensBatch(in, at)) {
        batches.add(at);
        // A batch whose first frame is lost goes uncounted, which can only prove less.
        int firstUnsynced = batches.size() - 1 - Frames.batchesBehind(in, at);
        if (firstUnsynced >= 0) {
          syncedEnd = Math.max(syncedEnd, batches.getInt(firstUnsynced));
        }
      }
      frameEnds.add(at + Frames.bytesAt(in, at));
      at = segment.seek(in, frameEnds.topInt());
    }
    int marked = markedOffset(segment);
    SegmentEnds ends = endsOf(segment);
    int unproven = Math.max(syncedEnd, ends == null ? marked : ends.synced());
    int page = LastPage.startOf(unproven);
    if (markedEnds != null) {
      // The write that was under way may have garbled all of its first page.
      syncedEnd = frameEnds.intStream().filter(at -> at <= page).max().orElse(SegmentHeader.BYTES);
    }
    syncedEnd = Math.max(syncedEnd, marksLost ? frameEnds.topInt() : marked);
    int end = read(segment, syncedEnd, Math.max(syncedEnd, lastFrame + 1));
    if (Math.min(end, in.limit()) > unproven) {
      segment.writeAgain(in, page, Math.min(end, in.limit()));
    }
    boolean torn = end <= lastFrame || !isBlank(end);
    if (torn) {
      recovery.torn();
    }
    endIsProven = !torn && Parity.isLastWrite(in, segment.header.salt(), end);
    return end;
  }

  /** Whether the open segment that was read last shows, with no mark, that it was never longer. */
  boolean endIsProven() {
    return endIsProven;
  }

  /** Whether no frame was begun here, not even one whose header is now bad. */
  private boolean isBlank(int from) {
    int to = Math.min(in.limit(), from + Frames.HEADER_BYTES);
    return IntStream.range(from, to).allMatch(at -> in.get(at) == 0);
  }

  private @Nullable SegmentEnds endsOf(Segment segment) {
    return markedEnds != null && markedEnds.header().equals(segment.header) ? markedEnds : null;
  }

  private int markedOffset(Segment segment) {
    return Segment.numberOf(markedEnd) == segment.number() ? Segment.offsetOf(markedEnd) : 0;
  }

  private int read(Segment segment, int syncedEnd, int end) {
    LedgerSearch search = null;
    int at = SegmentHeader.BYTES;
    while (at < end) {
      long address = Segment.address(segment.number(), at);
      boolean sound = Frames.startsAt(in, at, segment.tag(at));
      if (!sound && at < syncedEnd && FlippedBit.soundOrCorrected(in, at, segment.tag(at))) {
        recovery.corrected(address);
        sound = true;
      }
      boolean whole = sound && Frames.hasSoundBody(in, at);
      if (!whole && at >= syncedEnd) {
        break;
      }
      if (sound) {
        echoes.addAgain(address, tell(at, address, whole), in, at, whole);
        at += Frames.bytesAt(in, at);
      } else if (search == null) {
        search = new LedgerSearch(segments, segment, in);
        if (search.restoreBelow(syncedEnd)) {
          recovery.restored(segment);
        }
      } else {
        // The mark's roll call accounts only for what is lost below it, so a gap ends there.
        int marked = markedOffset(segment);
        int next = Math.min(segment.seek(in, at), at < marked ? marked : Integer.MAX_VALUE);
        search.between(at, Math.min(next, end)).forEach(recovery::ruined);
        recovery.gap(address);
        at = next;
      }
    }
    return at;
  }

  /** Most of a log is entries and moved records, of which nothing is copied. */
  private int tell(int at, long address, boolean whole) {
    switch (Frames.op(in, at)) {
      case APPEND -> {
        return recovery.entry(in, at, address, whole);
      }
      case MOVED -> recovery.passed(address);
      default -> {
        ByteString body = whole ? Frames.uncheckedBody(in, at) : null;
        recovery.frame(Frames.decode(in, at, body), address);
      }
    }
    return States.NO_SLOT;
  }

  private void load(Segment segment) {
    SegmentEnds ends = endsOf(segment);
    List<Parity.Patch> copies = ends == null ? List.of() : ends.patches();
    int bytes = segments.isCold(segment) ? Batch.PAGE_BYTES : Math.toIntExact(segment.file.size());
    for (Parity.Patch copy : copies) {
      bytes = Math.max(bytes, copy.end());
    }
    if (in.capacity() < bytes) {
      in = ByteBuffer.allocate(bytes + bytes / 8);
    }
    segment.file.read(0, in.clear().limit(bytes));
    Arrays.fill(in.array(), in.position(), bytes, (byte) 0);
    if (segment.mend(in.rewind(), copies)) {
      recovery.mended(segment);
    }
  }
}
