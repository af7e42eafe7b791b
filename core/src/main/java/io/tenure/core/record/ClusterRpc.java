package io.tenure.core.record;

import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Probe;
import io.tenure.core.port.Probe.Awaited;
import io.tenure.core.port.Release;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.Shortcut;
import io.tenure.core.work.Memory;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a cluster request to the host that serves its name in a seat's cluster: through a contact
 * there, which passes it on. Cluster requests are safe to repeat and grant nothing, so none fails
 * as {@code UNKNOWN}.
 */
public final class ClusterRpc {
  public static final ClusterAnswer DONE = ClusterAnswer.getDefaultInstance();

  /** Time for the far cluster's own work, which may be a commit on a distant standby. */
  private static final int WORK_MS = 2_000;

  private final Scheduler scheduler;
  private final Probe probe;
  private final Messenger messenger;
  private final ConfigView configView;
  private final ServedShards servedShards;
  private final Memory memory;
  private final Bundles bundles;
  private final Parcels parcels;
  private final ContactWatch contactWatch;
  private final Shortcuts shortcuts;
  private final AllowedContacts allowedContacts;
  private final Address self;
  private final Release release;
  private final Map<ClusterRequest.KindCase, Handler> handlers =
      new EnumMap<>(ClusterRequest.KindCase.class);
  private final Map<ClusterRequest.KindCase, Handler> parcelHandlers =
      new EnumMap<>(ClusterRequest.KindCase.class);

  /** Does one kind of cluster request, at the shard of its name. */
  public interface Handler {
    Async<ClusterAnswer> answer(ServedShard served, ClusterRequest request);
  }

  /** Starts a cluster request from another host when this one has time for it, or refuses it. */
  public interface Gate {
    Async<ClusterAnswer> admit(ClusterRequest request, Supplier<Async<ClusterAnswer>> work);
  }

  public ClusterRpc(
      Ports ports,
      Messenger messenger,
      ConfigView configView,
      ServedShards servedShards,
      WorkScheduler work,
      Gate gate) {
    scheduler = ports.scheduler();
    probe = ports.probe();
    this.messenger = messenger;
    this.configView = configView;
    this.servedShards = servedShards;
    memory = work.memory();
    bundles = new Bundles(scheduler, work, servedShards, this::carry);
    parcels = new Parcels(ports.probe(), memory, servedShards, bundles);
    allowedContacts = new AllowedContacts(ports, configView, this::ask);
    messenger.onDisconnect(allowedContacts::avoid);
    contactWatch =
        new ContactWatch(
            scheduler, messenger, configView, servedShards::isSetAside, allowedContacts::avoid);
    shortcuts = new Shortcuts(scheduler);
    self = ports.self().address();
    release = ports.release();

    messenger.serve(
        ClusterRequest.class,
        Messenger.Scope.GROUP,
        (from, request) -> {
          configView.group().requireReached(request.getRelease());
          Async<ClusterAnswer> answer = gate.admit(request, () -> receive(request));
          if (!request.getForwarded()) {
            answer.always(() -> contactWatch.answered(from));
          }
          return answer;
        });
  }

  public static ClusterRequest.Builder request(int table, int subject, String id) {
    return ClusterRequest.newBuilder().setTable(table).setSubject(subject).setId(id);
  }

  /**
   * The handler runs under the sender's configuration or a later one, and only if the sender knows
   * of whatever the shard has lost.
   */
  public void serve(ClusterRequest.KindCase kind, Handler handler) {
    handlers.put(kind, handler);
  }

  /** The same, for requests of that kind that bring a parcel. */
  public void serveParcels(ClusterRequest.KindCase kind, Parcels.Handler handler) {
    parcelHandlers.put(kind, (served, request) -> parcels.open(served, request, handler));
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  Probe probe() {
    return probe;
  }

  /** The account for the states that requests and their answers carry. */
  public Memory memory() {
    return memory;
  }

  /** How many shards the seat's cluster last said that it has; until then, as many as this one. */
  public int shardsOf(int seatId) {
    return bundles.shardsOf(seatId);
  }

  /** Sends a background request with its parcel, and gives the ids that were not taken. */
  public Async<Set<String>> sendParcel(int seatId, ClusterRequest.Builder draft) {
    return Async.attempt(() -> parcels.send(addressed(seatId, draft)));
  }

  /** Asks the cluster that holds the cluster request's seat now. */
  public Async<ClusterAnswer> askHolder(ClusterRequest.Builder request) {
    return Async.attempt(
        () ->
            ask(
                ConfigView.holder(
                    ConfigView.current(configView.chain(request.getTable(), request.getSubject()))),
                request));
  }

  public Async<ClusterAnswer> ask(int seatId, ClusterRequest.Builder draft) {
    return Async.attempt(
        () -> {
          ClusterRequest request = addressed(seatId, draft);
          return isBackground(request) ? bundles.send(request) : timed(request, carry(request));
        });
  }

  /** A standby's late answer to an earlier call of the same object holds up no later one. */
  private Async<ClusterAnswer> timed(ClusterRequest request, Async<ClusterAnswer> answer) {
    long since = scheduler.nowNanos();
    Seat seat = configView.seat(request.getToSeat());
    var what = request.hasCopy() || request.hasCheckOpen() ? Awaited.STANDBY : Awaited.CLUSTER;
    int table = request.getTable();
    String name = request.getId();
    answer.always(
        () -> {
          if (scheduler.nowNanos() - since >= Probe.LONG_NANOS) {
            probe.waitedLong(
                new Probe.Wait(
                    what,
                    seat.getCluster(),
                    since,
                    configView.reach().roundTripNanos(seat),
                    call -> since - call.admittedNanos() >= 0 && isAbout(table, name, call)));
          }
        });
    return answer;
  }

  private static boolean isAbout(int table, String name, Probe.Call call) {
    int own = ShardId.unpack(call.shard()).table();
    return table == own
        ? name.equals(call.id())
        : table == ShardId.DIRECTORY && name.equals(Key.inDirectory(own, call.id()));
  }

  private ClusterRequest addressed(int seatId, ClusterRequest.Builder draft) {
    long roundTripMs =
        TimeUnit.NANOSECONDS.toMillis(configView.reach().roundTripNanos(configView.seat(seatId)));
    int waitMs =
        Bundles.isPatient(draft) ? Bundles.PATIENCE_MS : draft.getFetch().getClaim().getWaitMs();
    return draft
        .setToSeat(seatId)
        .setVersion(configView.version())
        .setRelease(release.number())
        .setTimeoutMs((int) (WORK_MS + 2 * roundTripMs) + waitMs)
        .build();
  }

  public boolean seemsDark(int seat) {
    return !configView.isOurs(seat) && configView.reach().seemsDark(configView.seat(seat));
  }

  /** Refuses if the list has standbys, and all of them seem dark. */
  void requireStandby(KeeperList list) {
    for (int member = 1; member < list.getMembersCount(); member++) {
      if (!seemsDark(list.getMembers(member))) {
        return;
      }
    }
    if (list.getMembersCount() > 1) {
      throw Refusals.unavailable("no standby cluster of this object can be reached");
    }
  }

  static boolean isBackground(ClusterRequest request) {
    return request.getPriority() != ClusterRequest.Priority.FOREGROUND;
  }

  private Async<ClusterAnswer> carry(ClusterRequest request) {
    int seat = request.getToSeat();
    if (configView.isOurs(seat)) {
      return receive(request);
    }
    // A scout that came late could only fetch an object that nobody is waiting for. The sender of a
    // post or update must learn of each silent try.
    return request.hasScout() || request.getStep().hasPost() || request.getStep().hasUpdate()
        ? send(configView.seat(seat), request, null, null)
        : memory.keepIfRoom(request, kept -> send(configView.seat(seat), request, kept, null));
  }

  /**
   * @param repeat what to send to another contact if this one is silent. The request is not kept
   */
  private Async<ClusterAnswer> send(
      Seat seat,
      ClusterRequest request,
      @Nullable ClusterRequest repeat,
      @Nullable Address failed) {
    if (allowedContacts.areNeeded(seat, request)) {
      return allowedContacts
          .choose(request)
          .then(allowed -> send(seat, request, repeat, failed, allowed.orElse(null)));
    }
    return send(seat, request, repeat, failed, failed == null ? shortcuts.find(request) : null);
  }

  /**
   * @param shortcut the host to take in place of the usual contact
   */
  private Async<ClusterAnswer> send(
      Seat seat,
      ClusterRequest request,
      @Nullable ClusterRequest repeat,
      @Nullable Address failed,
      @Nullable Address shortcut) {
    Address contact = shortcut != null ? shortcut : configView.reach().contact(seat);
    if (contact == null || contact.equals(failed) || configView.reach().seemsDark(seat)) {
      throw Refusals.unavailable("cluster " + seat.getCluster() + " cannot be reached");
    }
    // The far side gives the object up before it answers, so one whose state cannot come must stay.
    if ((request.hasFetch() || request.hasScout()) && messenger.paths().dropsStates(contact)) {
      var _ = configView.control().contacted(seat, contact, false);
      throw Refusals.unavailable(
          "the path to cluster %s drops large packets; see `tenure status`"
              .formatted(seat.getCluster()));
    }
    // The contact's own call gives up first, so that silence here means the contact is silent.
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(request.getTimeoutMs() + WORK_MS / 4L);
    // Between hosts with as many loops and shards, that is the loop which has the shard.
    Address loop = configView.groupRuns(Release.V0_5) ? contact.ofLoop(self.loop()) : contact;
    Async<ClusterAnswer> call = messenger.call(loop, request, ClusterAnswer.class, timeoutNanos);
    if ((repeat != null || request.getStep().hasPost()) && !isBackground(request)) {
      contactWatch.watch(call, seat, contact);
    }
    return (request.getFetch().getClaim().getWaitMs() > 0
            ? Watch.over(scheduler, call, () -> configView.reach().seemsDark(seat))
            : call)
        .handle(
            answer -> {
              if (shortcut == null) {
                configView.control().contacted(seat, contact, true);
              }
              if (answer.hasShortcut()) {
                shortcuts.learn(seat.getId(), answer.getShortcut());
              }
              return Async.of(answer);
            },
            refusal -> {
              boolean silent = refusal.code() == ErrorCode.UNKNOWN;
              if (shortcut != null) {
                shortcuts.avoid(shortcut);
              }
              if (silent) {
                allowedContacts.avoid(contact);
              }
              Async<Done> noted = configView.control().contacted(seat, contact, !silent);
              return silent && repeat != null
                  ? noted.then(_ -> send(seat, repeat, null, contact))
                  : Refusals.harmless(Async.refused(refusal));
            });
  }

  private Async<ClusterAnswer> receive(ClusterRequest request) {
    return Refusals.harmless(
        configView
            .control()
            .catchUpWithGroup(request.getVersion())
            // A cluster that has just joined takes a round trip for that, and should refuse nothing
            // meanwhile.
            .then(_ -> configView.disksChecked().recover(refusedAtTheShard -> Async.DONE))
            .then(_ -> deliverWhenServed(request)));
  }

  /** One that a player waits for sees a change of primary out, as a client's call does. */
  private Async<ClusterAnswer> deliverWhenServed(ClusterRequest request) {
    if (request.hasAllowedContacts()) {
      return configView.isOurs(request.getToSeat())
          ? Async.of(allowedContacts.offer(request.getTable()))
          : Async.refused(misdirected());
    }
    ShardId shard = servedShards.shardOf(request.getTable(), hash(request));
    Async<Done> failover =
        isBackground(request) || servedShards.at(shard) != null
            ? null
            : servedShards.failover(shard);
    return failover == null ? deliver(shard, request) : failover.then(_ -> deliver(shard, request));
  }

  private Async<ClusterAnswer> deliver(ShardId shard, ClusterRequest request) {
    if (!configView.isOurs(request.getToSeat())) {
      throw misdirected();
    }
    ServedShard served = servedShards.at(shard);
    if (served != null) {
      Async<ClusterAnswer> answer =
          isBackground(request)
              ? bundles.open(served, request, each -> handle(served, each))
              : handle(served, request);
      return Shortcuts.isWorthOne(request) && request.getForwarded()
          ? answer.map(plain -> withShortcut(plain, shard))
          : answer;
    }
    allowedContacts.requireAllowed(servedShards.primaryAddress(shard), request);
    ClusterRequest onward = request.toBuilder().setForwarded(true).build();
    int timeoutMs = request.getTimeoutMs();
    // A sweep may wait long and is in no hurry, so watching it would cost more than it saves.
    return Bundles.isPatient(request)
        ? servedShards.forwardUnwatched(
            shard, request.getForwarded(), onward, ClusterAnswer.class, timeoutMs)
        : servedShards.forward(
            shard, request.getForwarded(), onward, ClusterAnswer.class, timeoutMs);
  }

  private ClusterAnswer withShortcut(ClusterAnswer answer, ShardId shard) {
    return answer.toBuilder()
        .setShortcut(
            Shortcut.newBuilder()
                .setAddress(self.text())
                .setTable(shard.table())
                .setIndex(shard.index())
                .setShards(servedShards.shardCount()))
        .build();
  }

  private static long hash(ClusterRequest request) {
    if (request.hasPage()) {
      return request.getPage().getHash();
    }
    return request.hasHash() ? request.getHash() : Ids.hash(request.getId());
  }

  private Async<ClusterAnswer> handle(ServedShard served, ClusterRequest request) {
    var handler = (request.hasParcel() ? parcelHandlers : handlers).get(request.getKindCase());
    if (handler == null) {
      throw misdirected();
    }
    // A sender that has not heard of a loss would take the lack of a record for proof.
    if (request.getVersion() < configView.version()
        && configView
            .losses()
            .gone()
            .wentAfter(
                request.getVersion(),
                request.getToSeat(),
                served.table(),
                Part.shard(served.index()))) {
      throw Refusals.superseded();
    }
    return handler.answer(served, request);
  }

  private static Refusal misdirected() {
    return Refusals.unavailable("the request reached a host that it was not meant for");
  }
}
