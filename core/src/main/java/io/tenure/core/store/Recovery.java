package io.tenure.core.store;

import io.tenure.core.port.Probe;
import io.tenure.core.store.MarkFiles.Mark;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the replicas by replaying the log from the start of the last finished compaction. A
 * replica that may have lost a frame is given up: absent, it is copied again, while an older one
 * could be believed. That takes damage in two places: an {@link Echo} restores most frames, and for
 * the rest the {@link Ledger} tells which one record is damaged.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private final Probe probe;
  private final Footprint footprint;
  private final Ledger ledger;
  private final Echoes echoes;
  private final BiFunction<Long, KeyHash, ReplicaState> newState;
  private final Long2ObjectLinkedOpenHashMap<ReplicaState> states =
      new Long2ObjectLinkedOpenHashMap<>();

  /** Replicas whose snapshot has begun and not ended, so that rows are missing. */
  private final LongLinkedOpenHashSet partial = new LongLinkedOpenHashSet();

  /** Replicas not heard of since a gap, with the address of the first such gap. */
  private final Long2LongLinkedOpenHashMap doubted = new Long2LongLinkedOpenHashMap();

  /** Replicas whose latest metadata was in a ruined frame. */
  private final LongLinkedOpenHashSet withoutMeta = new LongLinkedOpenHashSet();

  /** Replicas whose latest vouch was. */
  private final LongLinkedOpenHashSet withoutVouch = new LongLinkedOpenHashSet();

  /** Replicas with a ruined entry, which can stand only as a committed record. */
  private final LongLinkedOpenHashSet withRuins = new LongLinkedOpenHashSet();

  /** Replicas that a roll call names after a gap, and whose beginning has not been read. */
  private final LongLinkedOpenHashSet unseen = new LongLinkedOpenHashSet();

  /** The gaps that no roll call has spoken for. All of a replica may have been in one. */
  private final List<Long> openGaps = new ArrayList<>();

  private final Set<Long> givenUp = new TreeSet<>();
  private final List<Logged> staged = new ArrayList<>();
  private boolean metDamage;
  private boolean lacksFirstSegment;
  private boolean torn;
  private boolean hadMarks;
  private boolean endIsProven;

  /** The commit mark, until replay has reached its place in the log. */
  private @Nullable Mark mark;

  Recovery(
      Probe probe,
      Footprint footprint,
      Ledger ledger,
      Echoes echoes,
      BiFunction<Long, KeyHash, ReplicaState> newState) {
    this.probe = probe;
    this.footprint = footprint;
    this.ledger = ledger;
    this.echoes = echoes;
    this.newState = newState;
  }

  /** Returns the address at which the log ends. */
  long replay(Segments segments, long firstSegment, @Nullable Mark commitMark, boolean marksLost) {
    mark = commitMark;
    long markedEnd = commitMark == null ? 0 : commitMark.end();
    var reader = new SegmentReader(segments, echoes, this, commitMark, marksLost);
    lacksFirstSegment =
        (markedEnd > 0 || marksLost) && segments.numbered(Math.max(1, firstSegment)) == null;
    metDamage = lacksFirstSegment;
    long end = 0;
    for (Segment segment : segments.all()) {
      long number = segment.number();
      if (number < firstSegment) {
        continue;
      }
      if (end != 0 && Segment.numberOf(end) != number - 1) {
        gap(end);
        if (Segment.numberOf(markedEnd) < number) {
          // It says nothing of what the missing segments held after it.
          mark = null;
        }
      }
      Segment next = segments.numbered(number + 1);
      if (next == null) {
        end = Segment.address(number, reader.readOpen(segment));
      } else {
        end = Segment.address(number, next.header.previousEnd());
        reader.readSealed(segment, next.header.previousEnd());
      }
    }
    if (end < markedEnd) {
      gap(end);
      end = markedEnd;
    }
    boolean unmarked = marksLost || (commitMark == null && hadMarks);
    endIsProven = reader.endIsProven() && !segments.mayLackNewest();
    if (unmarked && !endIsProven) {
      LOG.warn("Both commit marks are lost, and the log may once have been longer");
      gap(end);
    }
    reach(end);
    List.copyOf(partial).forEach(this::giveUp);
    List.copyOf(unseen).forEach(this::giveUp);
    List.copyOf(doubted.keySet()).forEach(this::giveUp);
    List.copyOf(withoutMeta).forEach(this::giveUp);
    List.copyOf(withoutVouch).forEach(this::giveUp);
    List.copyOf(withRuins).stream()
        .filter(id -> states.get(id.longValue()).hasRuinInTail())
        .forEach(this::giveUp);
    return end;
  }

  Map<Long, ReplicaState> replicas() {
    return Collections.unmodifiableMap(states);
  }

  Set<Long> givenUp() {
    return givenUp;
  }

  /** One that was given up, or one of which nothing at all is left. */
  boolean mayHaveLostReplicas() {
    return !givenUp.isEmpty() || !openGaps.isEmpty() || lacksFirstSegment;
  }

  boolean metDamage() {
    return metDamage;
  }

  /** Whether the log shows, with no mark, that it was never longer. */
  boolean endIsProven() {
    return endIsProven;
  }

  boolean endsTorn() {
    return torn;
  }

  /** Any but an {@code APPEND} or a {@code MOVED}. */
  void frame(Frame frame, long address) {
    reach(address);
    switch (frame.op()) {
      case STAGE -> {
        staged.add(Logged.of(frame, address));
        return;
      }
      case VOUCHES -> {
        long frontEnd = address + Frames.frontBytes(frame.entry());
        Vouches.read(frame, address).forEach(line -> vouch(line, frontEnd));
      }
      case ROLL_CALL -> {
        hadMarks |= RollCall.tellsOfMarks(frame);
        rollCall(frame.entry());
        commit(frame.entry());
      }
      case DROP -> {
        remove(frame.replica());
        givenUp.remove(frame.replica());
      }
      default -> chained(frame, address);
    }
    staged.clear();
  }

  /** The {@code APPEND} in a buffer. Returns the slot of the replica that took it, if one did. */
  int entry(ByteBuffer in, int at, long address, boolean bodyIsSound) {
    passed(address);
    long previous = Frames.previous(in, at);
    ReplicaState state = follow(Frames.shard(in, at), previous, address);
    if (state == null) {
      return States.NO_SLOT;
    }
    state.commit(Frames.committed(in, at));
    int entry = state.append(in, at, address);
    if (!bodyIsSound) {
      state.setBodyLost(entry, true);
    }
    ledger.addEntry(state, previous, in, at);
    return state.slot;
  }

  /** A frame that tells a replay nothing. */
  void passed(long address) {
    reach(address);
    staged.clear();
  }

  /** A frame cannot be read, and this is what the {@link Ledger} has of it. A gap follows. */
  void ruined(Listed frame) {
    reach(frame.address());
    long id = frame.replica();
    ReplicaState state = states.get(id);
    if (frame.what() == Listed.What.ROWS && partial.contains(id)) {
      // Rows can be done without only where replay has them from earlier frames.
      return;
    }
    // Otherwise it has lost another frame too, which its next one or a roll call will show.
    if (state != null && state.lastFrame() == frame.previous()) {
      probe.count("store_frame_ruined");
      state.standIn(frame);
      doubted.remove(id);
      if (frame.what() == Listed.What.META) {
        withoutMeta.add(id);
      } else if (frame.what() == Listed.What.VOUCH) {
        withoutVouch.add(id);
      } else if (frame.what().hasEntry()) {
        withRuins.add(id);
      }
    }
  }

  /** Frames of unknown replicas are lost from here to the next one told. */
  void gap(long address) {
    reach(address);
    LOG.warn(
        "The log is damaged in segment {} at offset {}",
        Segment.numberOf(address),
        Segment.offsetOf(address));
    probe.count("store_log_gap");
    metDamage = true;
    staged.clear();
    openGaps.add(address);
    states.keySet().forEach((long id) -> doubted.putIfAbsent(id, address));
  }

  /** The log ends in bad bytes that nothing shows to have synced. */
  void torn() {
    probe.count("store_torn_write");
    torn = true;
  }

  void mended(Segment segment) {
    LOG.warn("The last write to {} was torn or damaged, and is mended", segment.name);
    probe.count("store_write_mended");
  }

  /** The frame that is told next had one wrong bit, and still has it on the disk. */
  void corrected(long address) {
    LOG.warn("A wrong bit in segment {} of the log is corrected", Segment.numberOf(address));
    probe.count("store_bit_corrected");
    metDamage = true;
  }

  /** Some frames to come were taken from an {@link Echo}, and are still bad on the disk. */
  void restored(Segment segment) {
    LOG.warn("Damaged frames in segment {} of the log are restored", segment.number());
    probe.count("store_frames_restored");
    metDamage = true;
  }

  private void reach(long address) {
    footprint.requireRoom(states.size(), address);
    if (mark != null && address >= mark.end()) {
      rollCall(mark.note());
      mark = null;
    }
  }

  /** The replica whose chain goes on here; null if it has not begun, or has lost a frame. */
  private @Nullable ReplicaState follow(long id, long previous, long address) {
    ledger.forgetPagesBefore(address);
    ReplicaState state = states.get(id);
    if (state != null && state.lastFrame() != previous) {
      giveUp(id);
      return null;
    }
    doubted.remove(id);
    return state;
  }

  private void chained(Frame frame, long address) {
    long id = frame.replica();
    int taken = ReplicaState.stagedFor(frame);
    ReplicaState state = follow(id, frame.previous(), address);
    if (state != null && taken > staged.size()) {
      giveUp(id);
      state = null;
    }
    if (state == null) {
      boolean snapshot = frame.op() == Frame.Op.SNAPSHOT && taken <= staged.size();
      if (!snapshot && frame.op() != Frame.Op.CREATE) {
        // Its snapshot is further on, or was lost.
        return;
      }
      state = newState.apply(id, KeyHash.withSecret(frame.entry().getKey()));
      states.put(id, state);
      givenUp.remove(id);
      unseen.remove(id);
      if (snapshot) {
        partial.add(id);
      }
    }
    state.apply(frame, address, staged.subList(staged.size() - taken, staged.size()));
    ledger.add(frame, state);
    switch (frame.op()) {
      case ROWS -> state.load(frame.entry().getHead());
      case SNAPSHOT_END -> partial.remove(id);
      case META, RESET, SNAPSHOT, DISCARD -> {
        withoutMeta.remove(id);
        withoutVouch.remove(id);
      }
      default -> {}
    }
  }

  private void vouch(Vouches.Line line, long frontEnd) {
    ReplicaState state = follow(line.replica(), line.previous(), line.address());
    if (state != null) {
      withoutVouch.remove(line.replica());
      state.chain(line.address(), line.committed());
      state.vouch(line.unvouchedFrom());
      ledger.add(Listed.What.VOUCH, state, line.previous(), frontEnd, ShardEntry.Kind.PUT, 0);
    }
  }

  /** Takes the commits that the ledger notes, as each replica's next frame would have. */
  private void commit(ShardEntry call) {
    for (Listed line : Listed.decode(call.getBody())) {
      ReplicaState state = line.what() == Listed.What.COMMIT ? states.get(line.replica()) : null;
      if (state != null && state.lastFrame() == line.address()) {
        state.commit(line.committed());
      }
    }
  }

  private void rollCall(ShardEntry call) {
    if (openGaps.isEmpty()) {
      return;
    }
    RollCall.read(call)
        .forEach(
            (id, lastFrame) -> {
              ReplicaState state = states.get(id.longValue());
              if (state == null) {
                unseen.add(id.longValue());
              } else if (state.lastFrame() != lastFrame) {
                giveUp(id);
              }
            });
    doubted.values().removeIf((long gap) -> gap >= RollCall.since(call));
    openGaps.removeIf(gap -> gap >= RollCall.since(call));
  }

  private void giveUp(long id) {
    remove(id);
    givenUp.add(id);
  }

  private void remove(long id) {
    ReplicaState state = states.remove(id);
    if (state != null) {
      state.close();
    }
    partial.remove(id);
    unseen.remove(id);
    doubted.remove(id);
    withoutMeta.remove(id);
    withoutVouch.remove(id);
    withRuins.remove(id);
  }
}
