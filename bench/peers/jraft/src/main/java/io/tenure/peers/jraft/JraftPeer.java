package io.tenure.peers.jraft;

import io.tenure.peers.common.Peer;
import io.tenure.peers.common.Servers;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Speaks to the leader's {@link Machine} over one pipelined connection. */
final class JraftPeer implements Peer {
  private final Map<Long, CompletableFuture<ByteBuffer>> pending = new ConcurrentHashMap<>();
  private final AtomicLong calls = new AtomicLong();
  private final Frames server;

  private JraftPeer(Socket socket) throws IOException {
    server = new Frames(socket);
    server.start(
        this::answer,
        failure -> pending.values().forEach(call -> call.completeExceptionally(failure)));
  }

  static JraftPeer findLeader(List<Integer> ports) throws IOException {
    for (int port : ports) {
      var socket = new Socket(Servers.ADDRESS, port);
      var peer = new JraftPeer(socket);
      if (peer.release(new int[0], 0)
          .orTimeout(2, TimeUnit.SECONDS)
          .exceptionally(_ -> false)
          .join()) {
        return peer;
      }
      socket.close();
    }
    throw new IOException("No leader");
  }

  @Override
  public CompletableFuture<Grant> activate(int[] keys) {
    return call(Machine.ACTIVATE, keys, 0, List.of()).thenApply(JraftPeer::grant);
  }

  @Override
  public CompletableFuture<Boolean> write(int[] keys, long epoch, List<ByteBuffer> states) {
    return call(Machine.WRITE, keys, epoch, states).thenApply(JraftPeer::isDone);
  }

  @Override
  public CompletableFuture<Boolean> release(int[] keys, long epoch) {
    return call(Machine.RELEASE, keys, epoch, List.of()).thenApply(JraftPeer::isDone);
  }

  private CompletableFuture<ByteBuffer> call(
      byte kind, int[] keys, long epoch, List<ByteBuffer> states) {
    long id = calls.incrementAndGet();
    int bytes = 2 * Long.BYTES + 1 + Integer.BYTES * (1 + keys.length + states.size());
    bytes += states.stream().mapToInt(ByteBuffer::remaining).sum();
    ByteBuffer out = ByteBuffer.allocate(bytes);
    out.putLong(id).put(kind).putLong(epoch).putInt(keys.length);
    for (int key : keys) {
      out.putInt(key);
    }
    states.forEach(state -> out.putInt(state.remaining()).put(state));
    var reply = new CompletableFuture<ByteBuffer>();
    pending.put(id, reply);
    server.send(out.array());
    return reply;
  }

  private void answer(byte[] frame) {
    ByteBuffer reply = ByteBuffer.wrap(frame);
    Objects.requireNonNull(pending.remove(reply.getLong())).complete(reply);
  }

  private static boolean isDone(ByteBuffer reply) {
    byte outcome = reply.get();
    if (outcome == Machine.NOT_LEADER) {
      throw new IllegalStateException("The server does not lead, or is overloaded");
    }
    return outcome == Machine.DONE;
  }

  private static Grant grant(ByteBuffer reply) {
    if (!isDone(reply)) {
      throw new IllegalStateException("Wrong answer: a free object has an owner");
    }
    long epoch = reply.getLong();
    var states = new ArrayList<ByteBuffer>();
    while (reply.hasRemaining()) {
      int length = reply.getInt();
      states.add(reply.slice(reply.position(), length));
      reply.position(reply.position() + length);
    }
    return new Grant(epoch, states);
  }
}
