package io.tenure.peers.common;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The state machine that every replication library is given. A request, which is also its log
 * entry, is a call id, a kind, an epoch, a count, the keys and, for a write, each state after its
 * length. A reply is the call id, an outcome and, for a grant, the epoch and the states.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every reply is a whole array of its own.
public final class Ownership {
  static final byte ACTIVATE = 1;
  static final byte WRITE = 2;
  static final byte RELEASE = 3;

  static final byte NOT_LEADER = 0;
  static final byte REFUSED = 1;
  static final byte DONE = 2;

  private static final int REPLY_BYTES = Long.BYTES + 1;
  private static final long FREE = 0;
  private static final byte[] NO_REPLY = {};

  private final long[] owners;
  private final byte[][] states;

  public Ownership(int keys) {
    owners = new long[keys];
    states = new byte[keys][0];
  }

  /** The reply to a request that did not reach the log. */
  public static byte[] notLeader(byte[] request) {
    return reply(ByteBuffer.wrap(request).getLong(), NOT_LEADER, 0).array();
  }

  /**
   * Applies a committed request.
   *
   * @param index its place in the log, which becomes a grant's epoch
   * @param answers false on a follower, which is spared making a reply
   */
  public byte[] apply(ByteBuffer in, long index, boolean answers) {
    long call = in.getLong();
    byte kind = in.get();
    long epoch = in.getLong();
    var keys = new int[in.getInt()];
    boolean allowed = true;
    for (int i = 0; i < keys.length; i++) {
      keys[i] = in.getInt();
      allowed &= owners[keys[i]] == epoch;
    }
    if (allowed) {
      change(kind, keys, index, in);
    }
    if (!answers) {
      return NO_REPLY;
    }
    ByteBuffer out =
        allowed && kind == ACTIVATE
            ? grant(call, keys, index)
            : reply(call, allowed ? DONE : REFUSED, 0);
    return out.array();
  }

  private void change(byte kind, int[] keys, long index, ByteBuffer in) {
    for (int key : keys) {
      if (kind == WRITE) {
        int length = in.getInt();
        if (states[key].length != length) {
          states[key] = new byte[length];
        }
        in.get(states[key]);
      } else {
        owners[key] = kind == ACTIVATE ? index : FREE;
      }
    }
  }

  private ByteBuffer grant(long call, int[] keys, long epoch) {
    int bytes =
        Long.BYTES + Arrays.stream(keys).map(key -> Integer.BYTES + states[key].length).sum();
    ByteBuffer out = reply(call, DONE, bytes).putLong(epoch);
    for (int key : keys) {
      out.putInt(states[key].length).put(states[key]);
    }
    return out;
  }

  private static ByteBuffer reply(long call, byte outcome, int moreBytes) {
    return ByteBuffer.allocate(REPLY_BYTES + moreBytes).putLong(call).put(outcome);
  }
}
