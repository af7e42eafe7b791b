package io.tenure.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Finds a patch's ops. What the two states begin and end with is copied. Between that, the base's
 * blocks are looked up by their hashes, and each match is extended both ways.
 */
final class BlockMatcher {
  private static final int BLOCK = 16;

  /** A change this short is not worth an index. */
  private static final int SHORT_BYTES = 256;

  /** Compressed or encrypted states match nowhere, which a few places show. */
  private static final int PROBES = 32;

  private static final int LEAST_HITS = 8;

  private final ByteBuffer base;
  private final ByteBuffer next;
  private final ByteString.Output ops = ByteString.newOutput();

  /** By hash, the offset of the first such block. */
  private int[] blocks = {};

  /** The ops so far make this much of the next state. */
  private int made;

  /** How much further on the last copy lay in the base. */
  private int shift;

  BlockMatcher(ByteBuffer base, ByteBuffer next) {
    this.base = base;
    this.next = next;
  }

  Optional<ByteString> ops(int mostBytes) {
    copy(0, 0, matchAfter(0, 0, next.limit()));
    int tail = matchBefore(base.limit(), next.limit());
    int end = next.limit() - tail;
    if (end - made > SHORT_BYTES) {
      index();
      if ((end - made > mostBytes && !seemsAlike(end)) || !matchUpTo(end, mostBytes)) {
        return Optional.empty();
      }
    }
    copy(end, base.limit() - tail, tail);
    return ops.size() <= mostBytes ? Optional.of(ops.toByteString()) : Optional.empty();
  }

  private void index() {
    blocks = new int[2 * Integer.highestOneBit(base.limit() / BLOCK)];
    for (int at = (base.limit() / BLOCK - 1) * BLOCK; at >= 0; at -= BLOCK) {
      blocks[slot(base, at)] = at;
    }
  }

  private boolean seemsAlike(int end) {
    int step = (end - made) / PROBES;
    int hits = 0;
    for (int probe = 0; probe < PROBES; probe++) {
      int at = made + probe * step;
      int last = at + BLOCK;
      while (at < last && find(at) < 0) {
        at++;
      }
      hits += at < last ? 1 : 0;
    }
    return hits >= LEAST_HITS;
  }

  private boolean matchUpTo(int end, int mostBytes) {
    int room = mostBytes - ops.size();
    int at = made;
    while (at + BLOCK <= end && at - made <= room) {
      int from = find(at);
      if (from < 0) {
        at++;
      } else {
        int before = matchBefore(from, at);
        copy(at - before, from - before, before + matchAfter(from, at, end));
        room = mostBytes - ops.size();
        at = made;
      }
    }
    return at - made <= room;
  }

  /** Where the base has the block at this place, or -1. An edit in place shifts nothing. */
  private int find(int at) {
    if (isSameBlock(at + shift, at)) {
      return at + shift;
    }
    int from = blocks[slot(next, at)];
    return isSameBlock(from, at) ? from : -1;
  }

  private boolean isSameBlock(int from, int at) {
    return from + BLOCK <= base.limit()
        && base.getLong(from) == next.getLong(at)
        && base.getLong(from + Long.BYTES) == next.getLong(at + Long.BYTES);
  }

  private int slot(ByteBuffer bytes, int at) {
    long mixed = bytes.getLong(at) * 0x9E3779B97F4A7C15L + bytes.getLong(at + Long.BYTES);
    return (int) (((mixed ^ (mixed >>> 32)) * 0xD6E8FEB86659FD93L) >>> 40) & (blocks.length - 1);
  }

  private int matchAfter(int from, int at, int end) {
    int most = Math.min(base.limit() - from, end - at);
    int differs = base.slice(from, most).mismatch(next.slice(at, most));
    return differs < 0 ? most : differs;
  }

  private int matchBefore(int from, int at) {
    int most = Math.min(from, at - made);
    int same = 0;
    while (same + Long.BYTES <= most
        && base.getLong(from - same - Long.BYTES) == next.getLong(at - same - Long.BYTES)) {
      same += Long.BYTES;
    }
    while (same < most && base.get(from - same - 1) == next.get(at - same - 1)) {
      same++;
    }
    return same;
  }

  /** Whatever lies before {@code at}, and is not yet made, goes as it is. */
  private void copy(int at, int from, int length) {
    var literal = new byte[at - made];
    next.get(made, literal);
    varint(literal.length);
    ops.write(literal, 0, literal.length);
    varint(from);
    varint(length);
    made = at + length;
    shift = from - at;
  }

  private void varint(int value) {
    int rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      ops.write(rest | 0x80);
    }
    ops.write(rest);
  }
}
