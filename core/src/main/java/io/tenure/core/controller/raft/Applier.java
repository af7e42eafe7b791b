package io.tenure.core.controller.raft;

import com.google.protobuf.ByteString;
import io.microraft.statemachine.StateMachine;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlImage;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * MicroRaft's state machine. A leader counts its own unsynced copy towards a commit, so each entry
 * is held until the disk has caught up, and only then applied.
 */
final class Applier implements StateMachine {
  private static final int CHUNK_BYTES = 1 << 20;

  /** So many entries before a snapshot, its image is begun. They take a large cluster 0.6 s. */
  private static final int ENTRIES_TO_PREPARE = 64;

  private final RaftLoop loop;
  private final VoterLog log;
  private final BlockingStore store;
  private final Machine machine;
  private final IntConsumer onNewTerm;
  private final Queue<ControlEntry> held = new ArrayDeque<>();

  Applier(
      RaftLoop loop, VoterLog log, BlockingStore store, Machine machine, IntConsumer onNewTerm) {
    this.loop = loop;
    this.log = log;
    this.store = store;
    this.machine = machine;
    this.onNewTerm = onNewTerm;
  }

  static List<ByteString> split(ByteString bytes) {
    var chunks = new ArrayList<ByteString>();
    for (int at = 0; at < bytes.size(); at += CHUNK_BYTES) {
      chunks.add(bytes.substring(at, Math.min(bytes.size(), at + CHUNK_BYTES)));
    }
    return chunks;
  }

  static ControlImage join(List<ByteString> chunks) {
    return Formats.parse(ControlImage.parser(), ByteString.copyFrom(chunks));
  }

  /** Anything but a batch is a query, which only asks whether this voter still leads. */
  @Override
  public Object runOperation(long index, Object operation) {
    if (!(operation instanceof ControlBatch batch)) {
      return Done.DONE;
    }
    var results = new Async<List<ByteString>>();
    held.add(ControlEntry.newBuilder().setIndex(index).setBatch(batch).build());
    loop.emitAfterSync(
        () -> {
          List<ByteString> applied = machine.apply(held.remove());
          if ((index + ENTRIES_TO_PREPARE) % RaftMember.SNAPSHOT_EVERY == 0) {
            machine.prepareImage();
          }
          if (batch.getNewTerm() != 0) {
            onNewTerm.accept(batch.getNewTerm());
          }
          if (applied == null) {
            results.refuse(new Refusal(ErrorCode.UNKNOWN, "a later leader took the command over"));
          } else {
            results.complete(applied);
          }
        });
    return results;
  }

  /** The image may be later than the index; whoever installs it skips the entries in between. */
  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    // Part of a leader's snapshot of this index may have arrived, and its bytes are not the same.
    store.deleteSnapshotChunks(index, 0);
    try {
      // The last snapshot may itself still be waiting to be installed.
      ByteString image =
          machine.applied().getIndex() < log.snapshot().mark().getIndex()
              ? ByteString.copyFrom(log.snapshot().chunks())
              : machine.serializedImage();
      split(Machine.withTail(image, held)).forEach(chunks);
    } catch (RuntimeException bug) {
      loop.emit(
          () -> {
            throw bug;
          });
      throw bug;
    }
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    loop.emitAfterSync(
        () -> machine.install(join(chunks.stream().map(ByteString.class::cast).toList())));
  }

  @Override
  public Object getNewTermOperation() {
    return ControlBatch.newBuilder().setNewTerm(log.ballot().getTerm()).build();
  }
}
