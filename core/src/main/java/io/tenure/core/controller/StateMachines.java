package io.tenure.core.controller;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tenure.core.controller.raft.Formats;
import io.tenure.core.controller.raft.Machine;
import io.tenure.core.controller.raft.Marks;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlFounding;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.ControlMark;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This host's copy of the controller's state. Committed entries reach it from its own voter and
 * from the leader; whichever brings one first is applied, so the position never goes back.
 */
final class StateMachines implements Machine {
  /** Far more commands than a recovered controller can have forgotten. */
  private static final long RECOVERY_SKIP = 1L << 28;

  private static final long CATCH_UP_NANOS = Duration.ofSeconds(2).toNanos();

  /** Stored logs and images name these state machines, which no longer exist. */
  private static final Set<String> RETIRED = Set.of("unreached", "sole-voters");

  private record Registered<C extends Message, S extends Message>(
      StateMachine<C, ?, S> machine, Parser<C> commands, Parser<S> snapshots) {
    ByteString apply(long position, ByteString bytes, Runnable ifUrgent) {
      C command = Formats.parse(commands, bytes);
      if (!machine.canWait(command)) {
        ifUrgent.run();
      }
      return machine.apply(position, command).toByteString();
    }

    void restore(ByteString snapshot) {
      machine.restore(Formats.parse(snapshots, snapshot));
    }
  }

  private record Prepared(ControlMark mark, ByteString image) {}

  private final Scheduler scheduler;
  private final ReleaseFloor floor;
  private final Map<String, Registered<?, ?>> machines = new LinkedHashMap<>();
  private final TreeMap<Long, List<Async<Done>>> waiters = new TreeMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final RecentEntries recent = new RecentEntries();
  private long era;
  private int term;
  private long index;
  private long urgentIndex;
  private long position;
  private int shardCount;
  private boolean applying;
  private @Nullable Prepared prepared;

  StateMachines(Scheduler scheduler, ReleaseFloor floor) {
    this.floor = floor;
    this.scheduler = scheduler;
  }

  @SuppressWarnings("unchecked") // A generated message's parser makes messages of its own class.
  static <M extends Message> Parser<M> parserOf(M sample) {
    return (Parser<M>) sample.getParserForType();
  }

  <C extends Message, S extends Message> void add(
      String name, StateMachine<C, ?, S> machine, C commandSample, S snapshotSample) {
    var registered = new Registered<>(machine, parserOf(commandSample), parserOf(snapshotSample));
    if (index != 0 || machines.put(name, registered) != null) {
      throw new IllegalStateException(
          "the state machine " + name + " is registered late, or twice");
    }
  }

  static ControlCommand command(String machine, Message.Builder body) {
    return ControlCommand.newBuilder()
        .setMachine(machine)
        .setBody(body.build().toByteString())
        .build();
  }

  /** Called after each entry or image. */
  void onApplied(Runnable listener) {
    listeners.add(listener);
  }

  boolean isApplying() {
    return applying;
  }

  long era() {
    return era;
  }

  long index() {
    return index;
  }

  /** Of the last entry that every host should have at once. */
  long urgentIndex() {
    return urgentIndex;
  }

  long position() {
    return position;
  }

  int shardCount() {
    return shardCount;
  }

  RecentEntries recent() {
    return recent;
  }

  Async<Done> catchUp(long wanted) {
    if (wanted <= position) {
      return Async.DONE;
    }
    var waiter = new Async<Done>();
    waiters.computeIfAbsent(wanted, this::newWaiters).add(waiter);
    return waiter;
  }

  private List<Async<Done>> newWaiters(long wanted) {
    scheduler.after(
        CATCH_UP_NANOS,
        () -> {
          List<Async<Done>> late = waiters.remove(wanted);
          if (late != null) {
            var behind =
                new Refusal(ErrorCode.UNAVAILABLE, "this host is behind its controller", 200);
            late.forEach(waiter -> waiter.refuse(behind));
          }
        });
    return new ArrayList<>();
  }

  @Override
  public ControlMark applied() {
    return Marks.of(era, term, index);
  }

  @Override
  public @Nullable List<ByteString> apply(ControlEntry entry) {
    if (entry.getIndex() <= index) {
      return null;
    }
    applying = true;
    recent.add(entry);
    index = entry.getIndex();
    ControlBatch batch = entry.getBatch();
    var results = new ArrayList<ByteString>(batch.getCommandsCount());
    for (ControlCommand command : batch.getCommandsList()) {
      position++;
      results.add(
          RETIRED.contains(command.getMachine())
              ? ByteString.EMPTY
              : named(command.getMachine())
                  .apply(position, command.getBody(), () -> urgentIndex = index));
    }
    if (batch.getNewTerm() != 0) {
      term = batch.getNewTerm();
      urgentIndex = index;
    }
    if (batch.hasFounding()) {
      begin(batch.getFounding());
    }
    advanced();
    return results;
  }

  private void begin(ControlFounding founding) {
    era = founding.getEra();
    if (founding.getShardCount() != 0) {
      shardCount = founding.getShardCount();
      position = Math.max(position, founding.getFirstPosition());
    } else {
      position += RECOVERY_SKIP + founding.getFurtherSkip();
      machines.values().forEach(registered -> registered.machine().recovered(position));
    }
  }

  @Override
  public ControlImage image() {
    return capture().get();
  }

  @Override
  public void prepareImage() {
    ControlMark mark = applied();
    Supplier<ControlImage> image = capture();
    scheduler.elsewhere(
        () -> image.get().toByteString(), bytes -> prepared = new Prepared(mark, bytes));
  }

  @Override
  public ByteString serializedImage() {
    Prepared ready = prepared;
    prepared = null;
    if (ready == null || ready.mark.getEra() != era || !recent.reachBackTo(ready.mark.getIndex())) {
      return image().toByteString();
    }
    return Machine.withTail(ready.image, recent.after(ready.mark.getIndex()));
  }

  /** Takes the snapshots now, and leaves their serialization, which is most of the work. */
  private Supplier<ControlImage> capture() {
    var image =
        ControlImage.newBuilder()
            .setMark(applied())
            .setPosition(position)
            .setShardCount(shardCount);
    var snapshots = new LinkedHashMap<String, Message>();
    machines.forEach(
        (name, registered) -> {
          if (floor.get().atLeast(registered.machine().since())) {
            snapshots.put(name, registered.machine().snapshot());
          }
        });
    return () -> {
      snapshots.forEach(
          (name, snapshot) ->
              image.addSnapshotsBuilder().setMachine(name).setBody(snapshot.toByteString()));
      return image.build();
    };
  }

  @Override
  public void install(ControlImage image) {
    if (image.getMark().getIndex() > index) {
      applying = true;
      era = image.getMark().getEra();
      term = image.getMark().getTerm();
      index = image.getMark().getIndex();
      position = image.getPosition();
      shardCount = image.getShardCount();
      recent.restartAfter(index);
      image.getSnapshotsList().stream()
          .filter(part -> !RETIRED.contains(part.getMachine()))
          .forEach(part -> named(part.getMachine()).restore(part.getBody()));
      advanced();
    }
    image.getTailList().forEach(this::apply);
  }

  private Registered<?, ?> named(String name) {
    Registered<?, ?> registered = machines.get(name);
    if (registered == null) {
      throw new IllegalStateException(
          "the controller's log names a state machine, "
              + name
              + ", that this release does not have");
    }
    return registered;
  }

  private void advanced() {
    applying = false;
    listeners.forEach(Runnable::run);
    while (!waiters.isEmpty() && waiters.firstKey() <= position) {
      waiters.pollFirstEntry().getValue().forEach(waiter -> waiter.complete(Done.DONE));
    }
  }
}
