package io.tenure.peers.common;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A system that keeps owned objects. Each call covers a batch of them, all or nothing. */
public interface Peer {
  /** The epoch that fences the owner's calls, and each object's state; empty for a new one. */
  record Grant(long epoch, List<ByteBuffer> states) {}

  /** The call's server died, or does not lead. Any other failure is a wrong answer. */
  final class Unavailable extends RuntimeException {
    public Unavailable(String why) {
      super(why);
    }
  }

  /** Fails if any has an owner. */
  CompletableFuture<Grant> activate(int[] keys);

  /** False if the epoch is not the owner's. */
  CompletableFuture<Boolean> write(int[] keys, long epoch, List<ByteBuffer> states);

  /** False if the epoch is not the owner's. */
  CompletableFuture<Boolean> release(int[] keys, long epoch);
}
