package io.tenure.peers.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The state machine. A request, which is also its log entry, is a call id, a kind, an epoch, a
 * count, the keys and, for a write, each state after its length. A reply is the call id, an outcome
 * and, for a grant, the epoch and the states.
 */
final class Machine extends StateMachineAdapter {
  static final byte ACTIVATE = 1;
  static final byte WRITE = 2;
  static final byte RELEASE = 3;

  static final byte NOT_LEADER = 0;
  static final byte REFUSED = 1;
  static final byte DONE = 2;

  private static final int REPLY_BYTES = Long.BYTES + 1;
  private static final long FREE = 0;

  /** A request at the leader. Raft runs it only if the request fails. */
  static final class Call implements Closure {
    private final Frames client;
    private final byte[] request;

    Call(Frames client, byte[] request) {
      this.client = client;
      this.request = request;
    }

    @Override
    public void run(Status status) {
      client.send(reply(NOT_LEADER, 0));
    }

    private byte[] reply(byte outcome, int moreBytes) {
      return ByteBuffer.allocate(REPLY_BYTES + moreBytes)
          .put(request, 0, Long.BYTES)
          .put(outcome)
          .array();
    }
  }

  private final long[] owners;
  private final byte[][] states;

  Machine(int keys) {
    owners = new long[keys];
    states = new byte[keys][0];
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      Call call = (Call) entries.done();
      ByteBuffer in = call == null ? entries.getData() : ByteBuffer.wrap(call.request);
      byte kind = in.position(in.position() + Long.BYTES).get();
      long epoch = in.getLong();
      var keys = new int[in.getInt()];
      boolean allowed = true;
      for (int i = 0; i < keys.length; i++) {
        keys[i] = in.getInt();
        allowed &= owners[keys[i]] == epoch;
      }
      if (allowed) {
        apply(kind, keys, entries.getIndex(), in);
      }
      if (call != null) {
        byte[] reply =
            allowed && kind == ACTIVATE
                ? grant(call, keys, entries.getIndex())
                : call.reply(allowed ? DONE : REFUSED, 0);
        call.client.send(reply);
      }
    }
  }

  private void apply(byte kind, int[] keys, long index, ByteBuffer in) {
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

  private byte[] grant(Call call, int[] keys, long epoch) {
    int bytes =
        Long.BYTES + Arrays.stream(keys).map(key -> Integer.BYTES + states[key].length).sum();
    byte[] reply = call.reply(DONE, bytes);
    ByteBuffer out = ByteBuffer.wrap(reply).position(REPLY_BYTES).putLong(epoch);
    for (int key : keys) {
      out.putInt(states[key].length).put(states[key]);
    }
    return reply;
  }
}
