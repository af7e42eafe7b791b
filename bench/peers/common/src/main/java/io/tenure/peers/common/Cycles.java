package io.tenure.peers.common;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Runs cycles on a peer and checks every answer. No two cycles under way may share a key. */
final class Cycles {
  /** Incompressible and distinct, since a peer's log may compress. */
  private static final int NOISE_BYTES = 16 << 20;

  private volatile Peer peer;
  private final int stateBytes;
  private final byte[] noise;
  private final int[] versions;
  private final long[] epochs;

  Cycles(Peer peer, int keys, int stateBytes) {
    this.peer = peer;
    this.stateBytes = stateBytes;
    noise = new byte[NOISE_BYTES + stateBytes];
    new Random(1).nextBytes(noise);
    versions = new int[keys];
    epochs = new long[keys];
  }

  /** Later cycles go to a new leader. */
  void redirect(Peer leader) {
    peer = leader;
  }

  CompletableFuture<?> run(int[] keys, LongConsumer activationNanos) {
    Peer peer = this.peer;
    long began = System.nanoTime();
    return peer.activate(keys)
        .thenCompose(
            grant -> {
              activationNanos.accept(System.nanoTime() - began);
              require(grant.states().equals(states(keys)), "a grant lacks the last write");
              for (int key : keys) {
                require(grant.epoch() > epochs[key], "an epoch did not rise");
                epochs[key] = grant.epoch();
                versions[key]++;
              }
              return peer.write(keys, grant.epoch(), states(keys))
                  .thenAccept(saved -> require(saved, "the owner's write was refused"))
                  .thenCompose(_ -> peer.release(keys, grant.epoch()))
                  .thenAccept(released -> require(released, "the owner's release was refused"));
            });
  }

  /** Shows that the peer does the work that is being timed: a former owner cannot write. */
  void checkFencing() {
    int[] keys = {0};
    long epoch = peer.activate(keys).join().epoch();
    require(!peer.write(keys, epochs[0], states(keys)).join(), "a stale write was accepted");
    require(peer.release(keys, epoch).join(), "the owner's release was refused");
  }

  private List<ByteBuffer> states(int[] keys) {
    return Arrays.stream(keys).mapToObj(this::state).toList();
  }

  private ByteBuffer state(int key) {
    int offset = Math.floorMod(key * 618_041L + versions[key] * 7919L, NOISE_BYTES);
    return ByteBuffer.wrap(noise, offset, versions[key] == 0 ? 0 : stateBytes);
  }

  private static void require(boolean right, String otherwise) {
    if (!right) {
      throw new IllegalStateException("Wrong answer: " + otherwise);
    }
  }
}
