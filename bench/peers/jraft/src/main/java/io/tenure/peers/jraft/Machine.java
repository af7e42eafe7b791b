package io.tenure.peers.jraft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import io.tenure.peers.common.Ownership;
import java.nio.ByteBuffer;

/** Feeds committed entries to the {@link Ownership} machine, and answers at the leader. */
final class Machine extends StateMachineAdapter {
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
      client.send(Ownership.notLeader(request));
    }
  }

  private final Ownership ownership;

  Machine(int keys) {
    ownership = new Ownership(keys);
  }

  @Override
  public void onApply(Iterator entries) {
    for (; entries.hasNext(); entries.next()) {
      if (entries.done() instanceof Call call) {
        call.client.send(ownership.apply(ByteBuffer.wrap(call.request), entries.getIndex(), true));
      } else {
        ownership.apply(entries.getData(), entries.getIndex(), false);
      }
    }
  }
}
