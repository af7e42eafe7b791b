package io.tenure.peers.common;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The client of an {@link Ownership} machine. A subclass carries the bytes. */
public abstract class OwnershipPeer implements Peer {
  private final Map<Long, CompletableFuture<ByteBuffer>> pending = new ConcurrentHashMap<>();
  private final AtomicLong calls = new AtomicLong();
  private volatile @Nullable Throwable broken;

  protected abstract void send(byte[] request);

  /** Whether a request that changes nothing commits. */
  public final boolean leads() {
    return release(new int[0], 0).orTimeout(2, TimeUnit.SECONDS).exceptionally(_ -> false).join();
  }

  /** Fails every call, under way or to come. */
  protected final void fail(Throwable cause) {
    broken = cause;
    pending.values().forEach(call -> call.completeExceptionally(new Unavailable(cause.toString())));
  }

  @Override
  public CompletableFuture<Grant> activate(int[] keys) {
    return call(Ownership.ACTIVATE, keys, 0, List.of()).thenApply(OwnershipPeer::grant);
  }

  @Override
  public CompletableFuture<Boolean> write(int[] keys, long epoch, List<ByteBuffer> states) {
    return call(Ownership.WRITE, keys, epoch, states).thenApply(OwnershipPeer::isDone);
  }

  @Override
  public CompletableFuture<Boolean> release(int[] keys, long epoch) {
    return call(Ownership.RELEASE, keys, epoch, List.of()).thenApply(OwnershipPeer::isDone);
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
    Throwable cause = broken;
    if (cause == null) {
      send(out.array());
    } else {
      fail(cause);
    }
    return reply;
  }

  protected final void answer(byte[] frame) {
    ByteBuffer reply = ByteBuffer.wrap(frame);
    Objects.requireNonNull(pending.remove(reply.getLong())).complete(reply);
  }

  private static boolean isDone(ByteBuffer reply) {
    byte outcome = reply.get();
    if (outcome == Ownership.NOT_LEADER) {
      throw new Unavailable("The server does not lead, or is overloaded");
    }
    return outcome == Ownership.DONE;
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
