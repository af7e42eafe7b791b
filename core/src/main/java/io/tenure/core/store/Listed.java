package io.tenure.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import io.tenure.core.store.KeyHash.Digest;
import io.tenure.core.wire.ShardEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A line of the {@link Ledger}, as it is read back: what replay needs of a frame in order to go on
 * without it.
 *
 * @param previous as in the {@link Frame}, and so is {@code committed}
 */
record Listed(
    What what,
    long replica,
    long address,
    long previous,
    long committed,
    ShardEntry.Kind kind,
    long position,
    Digest key) {
  private static final Digest NO_KEY = new Digest(0, 0);

  enum What {
    APPEND(0),
    MERGE(1),
    META(2),
    /** Not a frame: the replica has committed further since its frame at the address. */
    COMMIT(3),
    /**
     * Stored as a {@link #COMMIT} whose {@code previous} is not its address. That is true of the
     * frame, and release 0.3.1 would stop at a new code.
     */
    ROWS(3),
    /** Not a frame, but a line of {@link Vouches}. Since 0.4.0. */
    VOUCH(4);

    private static final List<What> BY_CODE = List.of(APPEND, MERGE, META, COMMIT, VOUCH);

    final int code;

    What(int code) {
      this.code = code;
    }

    static What of(int code) {
      return BY_CODE.get(code);
    }

    boolean hasEntry() {
      return this == APPEND || this == MERGE;
    }
  }

  static Listed keyless(What what, long replica, long address, long previous, long committed) {
    return new Listed(what, replica, address, previous, committed, ShardEntry.Kind.PUT, 0, NO_KEY);
  }

  static List<Listed> decode(ByteString bytes) {
    var lines = new ArrayList<Listed>();
    try {
      for (CodedInputStream in = bytes.newCodedInput(); !in.isAtEnd(); ) {
        lines.add(read(in, lines.isEmpty() ? 0 : lines.getLast().address));
      }
    } catch (IOException e) {
      throw new IllegalStateException("A ledger passed its checksum but does not parse", e);
    }
    return lines;
  }

  private static Listed read(CodedInputStream in, long before) throws IOException {
    int code = in.readUInt32();
    What what = What.of(code >> 2);
    long replica = in.readUInt64();
    long address = before + in.readSInt64();
    long previous = address - in.readUInt64();
    long committed = in.readUInt64();
    if (!what.hasEntry()) {
      boolean rows = what == What.COMMIT && previous != address;
      return keyless(rows ? What.ROWS : what, replica, address, previous, committed);
    }
    long position = committed + in.readSInt64();
    var key = new Digest(in.readFixed64(), in.readFixed64());
    return new Listed(
        what,
        replica,
        address,
        previous,
        committed,
        ShardEntry.Kind.forNumber(code & 3),
        position,
        key);
  }
}
