package io.tenure.core.backup;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.Seats;
import io.tenure.core.directory.Directory;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Absence;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Muster;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Restore;
import io.tenure.core.wire.SavedObject;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a restore, from any host: {@link #begin}, {@link #plan}, {@link #put} for every
 * object and absence, then {@link #clear} for every shard, and {@link #finish}. Each is safe to
 * repeat. The configuration keeps the group closed from the first to the last, whoever fails
 * meanwhile.
 */
public final class Restores {
  /** Begins the reason of a refusal that only hosts or other rules can end. */
  public static final String CANNOT_SAVE = "waiting to save";

  private final WorkScheduler work;

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Musters musters;
  private final Rewriter rewriter;
  private final Clearer clearer;
  private final Directory directory;

  /**
   * Asks to close the group.
   *
   * @param backup stands for all that will be put, and where
   * @param era the backup's own, which the group's will exceed
   * @param replacing the unfinished restore that this one takes the place of
   * @param seenEra the group's, when it was found fit to be restored
   * @param classes those that it touches; null for all
   * @param losses null if the backup does not say
   * @param homes by class, the clusters that objects will be put in; null if any may be
   * @param revivesThroughMs a name's erasure up to then keeps no object out
   * @param foreign whether the backup may be another group's, whose era says nothing of erasures
   *     here
   */
  public record Begin(
      String backup,
      int era,
      @Nullable String replacing,
      @Nullable Integer seenEra,
      @Nullable List<String> classes,
      @Nullable Losses losses,
      @Nullable Map<String, Set<String>> homes,
      @Nullable Long revivesThroughMs,
      @Nullable Boolean foreign) {}

  /**
   * What a backup says was lost, of all that is restored.
   *
   * @param any false if nothing was, or if the restore's homes include {@link #homesOf} all of it
   * @param ids those of the classes that are restored whole
   * @param inPart the other classes that it touches
   */
  public record Losses(boolean any, List<LostIds> ids, List<String> inPart) {}

  /**
   * What is left to do.
   *
   * @param restore the configuration version that began it
   * @param loaded whether that is only to finish
   * @param makesRoom always true; the command of 0.3.1 calls {@link #makeRoom} only if it is
   */
  public record Plan(
      long restore,
      boolean loaded,
      boolean makesRoom,
      List<String> classes,
      List<Source> sources) {}

  /** An erasure that an archive lists, with the era in which it was made and the mark it left. */
  public record Erasure(String className, String id, int era, long erasedMs) {}

  Restores(
      WorkScheduler work,
      ConfigView configView,
      ClusterRpc rpc,
      Musters musters,
      Rewriter rewriter,
      Clearer clearer,
      Directory directory) {
    this.directory = directory;
    this.work = work;
    this.configView = configView;
    this.rpc = rpc;
    this.musters = musters;
    this.rewriter = rewriter;
    this.clearer = clearer;
  }

  /** For each cluster that has ever joined: the seat that has its objects now. */
  public Map<String, Seat> homes() {
    Configuration configuration = configView.group().configuration();
    List<Seat> holders = Seats.holders(configuration);
    var homes = new TreeMap<String, Seat>();
    configuration
        .getSeatsList()
        .forEach(seat -> homes.put(seat.getCluster(), holders.get(seat.getId() - 1)));
    return homes;
  }

  /** The clusters that would have to save the tombstones of these absent ids. */
  public Async<List<String>> homesOf(String className, List<String> ids) {
    int table = configView.objectClass(className).getTable();
    return Async.each(ids, id -> rewriter.firstHome(table, id))
        .map(
            seats ->
                seats.stream()
                    .filter(seat -> seat != 0)
                    .map(
                        seat ->
                            ConfigView.holder(ConfigView.current(configView.chain(table, seat))))
                    .map(holder -> configView.seat(holder).getCluster())
                    .distinct()
                    .toList());
  }

  /** The classes for which {@link #put} goes by {@link #lostMarks} too. */
  public List<String> classesWithLostMarks() {
    return configView.group().configuration().getClassesList().stream()
        .filter(type -> rewriter.asksDirectory(type.getTable()))
        .map(ObjectClass::getName)
        .toList();
  }

  /** When the directory has any of these ids as erased, in that era or a later one. */
  public Async<Map<String, Long>> lostMarks(String className, List<String> ids, int sinceEra) {
    ids.forEach(Refusals::checkId);
    int table = configView.objectClass(className).getTable();
    return Async.all(ids.stream().map(id -> rewriter.lostErasureMs(table, id, sinceEra)).toList())
        .map(
            times -> {
              var marks = new TreeMap<String, Long>();
              for (int i = 0; i < ids.size(); i++) {
                if (times.get(i) > 0) {
                  marks.put(ids.get(i), times.get(i));
                }
              }
              return marks;
            });
  }

  /** Has the directory know of these again. A class that the group lacks has no older copies. */
  public Async<Done> remember(List<Erasure> erasures) {
    Configuration present = configView.group().configuration();
    var told = new ArrayList<Async<Done>>();
    for (Erasure each : erasures) {
      Refusals.checkId(each.id());
      if (each.era() < 0 || each.erasedMs() <= 0) {
        throw new Refusal(ErrorCode.INVALID, "that is not as `tenure cluster recover` sends it");
      }
      int era = Math.min(each.era(), present.getEra());
      present.getClassesList().stream()
          .filter(type -> type.getName().equals(each.className()))
          .forEach(
              type ->
                  told.add(
                      directory
                          .tellQuorumOfErasure(type.getTable(), each.id(), era, each.erasedMs())
                          .map(_ -> Done.DONE)));
    }
    return Async.all(told).map(_ -> Done.DONE);
  }

  /** Refuses as {@code RULES_UNMET} unless every heap can take its share of so many new objects. */
  public Async<Done> requireHeaps(List<Growth> growth) {
    Function<Seat, Muster> needs =
        seat -> count().putAllNewRecords(Growth.recordsIn(seat, growth, configView)).build();
    return Async.each(configView.joined(), seat -> musters.ask(seat, needs.apply(seat)))
        .map(_ -> Done.DONE);
  }

  /** Refuses as {@link #begin} would, and changes nothing. */
  public Async<Done> check(Begin begin) {
    return goesOn(begin) ? Async.DONE : requireReady(begin);
  }

  /**
   * Closes the group, once every shard has answered, unless this very restore can go on. Gives the
   * restore's era.
   */
  public Async<Integer> begin(Begin begin, String author) {
    Configuration present = configView.group().configuration();
    if (goesOn(begin)) {
      return Async.of(present.getEra());
    }
    var closing = new ConfigChange.BeginRestore(describe(begin), begin.era());
    return requireReady(begin)
        .then(ready -> change(closing, present.getVersion(), author))
        .map(Configuration::getEra);
  }

  private Restore describe(Begin begin) {
    int ownEra = Boolean.TRUE.equals(begin.foreign()) ? 0 : begin.era();
    Restore.Builder restore = Restore.newBuilder().setBackup(begin.backup()).setEra(ownEra);
    if (begin.revivesThroughMs() != null) {
      restore.setRevivesThroughMs(begin.revivesThroughMs());
    }
    Losses losses = begin.losses();
    if (losses != null) {
      restore.setTellsLosses(true);
      for (LostIds each : losses.ids()) {
        restore.addLossRules(each.inTable(configView.objectClass(each.className()).getTable()));
      }
      touched(begin)
          .filter(type -> !losses.inPart().contains(type.getName()))
          .forEach(type -> restore.addWholeTables(type.getTable()));
    }
    return restore.build();
  }

  private Stream<ObjectClass> touched(Begin begin) {
    List<String> only = begin.classes();
    return configView.group().configuration().getClassesList().stream()
        .filter(type -> only == null || only.contains(type.getName()));
  }

  private boolean goesOn(Begin begin) {
    Configuration present = configView.group().configuration();
    Restore restore = present.getRestore();
    return present.hasRestore()
        && restore.getBackup().equals(begin.backup())
        && (restore.getLoaded() || restore.getSince() == present.getVersion());
  }

  /** The command may have stalled for any time since it looked at the group. */
  private Async<Done> requireReady(Begin begin) {
    Configuration present = configView.group().configuration();
    requireEra(begin.seenEra());
    String unfinished = present.getRestore().getBackup();
    if (!present.hasRestore() && begin.replacing() != null) {
      throw conflict("the restore of backup " + begin.replacing() + " has ended meanwhile");
    }
    if (present.hasRestore()
        && !unfinished.equals(begin.backup())
        && !unfinished.equals(begin.replacing())) {
      throw conflict("the restore of backup " + unfinished + " has begun meanwhile");
    }
    musters.requireAtRest();
    // The look at whether it can save only spares an open group the closing.
    List<ObjectClass> types = present.hasRestore() ? List.of() : touched(begin).toList();
    return configView.control().savers().then(saves -> requireAbleToSave(begin, types, saves));
  }

  private Async<Done> requireAbleToSave(
      Begin begin, List<ObjectClass> types, BiPredicate<Seat, ObjectClass> saves) {
    var asked = new ArrayList<Async<Musters.Present>>();
    for (Seat seat : configView.joined()) {
      Muster.Builder muster = count();
      for (ObjectClass type : types) {
        muster.addToRewrite(type.getTable());
        if (onlyReplaces(begin, type, seat, saves)) {
          muster.addMayBeVacant(type.getTable());
        }
      }
      asked.add(musters.ask(seat, muster.build()));
    }
    return Async.all(asked).map(all -> Done.DONE);
  }

  /**
   * Whether a cluster is given nothing of a class but what replaces its own records. An heir or a
   * standby also saves for other clusters, and what was lost may be put anywhere.
   */
  private boolean onlyReplaces(
      Begin begin, ObjectClass type, Seat seat, BiPredicate<Seat, ObjectClass> saves) {
    Map<String, Set<String>> given = begin.homes();
    Losses losses = begin.losses();
    return given != null
        && !given.getOrDefault(type.getName(), Set.of()).contains(seat.getCluster())
        && (losses == null || !losses.any())
        && configView.chains(type.getTable()).stream()
            .filter(
                chain -> configView.seat(chain.getSubject()).getClusterId() != seat.getClusterId())
            .map(ConfigView::current)
            .filter(list -> list.getMembersList().contains(seat.getId()))
            .allMatch(
                list ->
                    canDoWithout(seat, list, member -> saves.test(configView.seat(member), type)));
  }

  /** A save needs the holder and one standby. A holder that cannot save is asked itself. */
  private static boolean canDoWithout(Seat seat, KeeperList list, Predicate<Integer> saves) {
    int holder = ConfigView.holder(list);
    return holder != seat.getId()
        && (!saves.test(holder) || ConfigView.standbys(list).stream().anyMatch(saves));
  }

  /**
   * Each restore begins an era, so this shows that no other has begun. An older command has none.
   */
  private void requireEra(@Nullable Integer era) {
    int present = configView.group().configuration().getEra();
    if (era != null && present < era) {
      throw behind();
    }
    if (era != null && present > era) {
      throw conflict("another restore has begun meanwhile, or data has been written off");
    }
  }

  /**
   * Refused as {@code CHANGE_PENDING} until every owner must have stopped.
   *
   * @param era from {@link #begin}
   */
  public Async<Plan> plan(String backup, @Nullable Integer era) {
    Configuration present = configView.group().configuration();
    Restore restore = present.getRestore();
    requireEra(era);
    if (!present.hasRestore() || !restore.getBackup().equals(backup)) {
      throw era == null ? behind() : conflict("the restore has ended meanwhile");
    }
    if (restore.getLoaded()) {
      return Async.of(new Plan(restore.getSince(), true, false, List.of(), List.of()));
    }
    rewriter.requireLoading(restore.getSince());
    musters.requireAtRest();
    return configView
        .control()
        .isSettled(present.getVersion())
        .then(settled -> planLoading(present, settled));
  }

  private Async<Plan> planLoading(Configuration present, boolean settled) {
    if (!settled) {
      throw new Refusal(ErrorCode.CHANGE_PENDING, "waiting for every host to close");
    }
    Restore restore = present.getRestore();
    List<String> classes = present.getClassesList().stream().map(ObjectClass::getName).toList();
    return musters
        .askAll(configView.joined(), count().build())
        .map(
            all -> {
              int sessions = all.stream().mapToInt(each -> each.answer().getSessions()).sum();
              if (sessions > 0) {
                throw new Refusal(
                    ErrorCode.CHANGE_PENDING,
                    "waiting for the leases of " + sessions + " sessions to run out");
              }
              List<Source> sources = all.stream().map(Musters.Present::source).toList();
              return new Plan(restore.getSince(), false, true, classes, sources);
            });
  }

  /**
   * Restores objects that were saved in the cluster {@code home}. Gives how many it has left out,
   * as erased.
   */
  public Async<Integer> put(
      long restore, String className, String home, List<SavedObject> objects) {
    return step(
            restore,
            () -> {
              rewriter.requireLoading(restore);
              int table = configView.objectClass(className).getTable();
              Seat seat = homes().get(home);
              if (seat == null) {
                throw new Refusal(ErrorCode.NOT_JOINED, "cluster " + home + " has never joined");
              }
              return work.runAll(
                  Work.BULK,
                  objects,
                  object -> object.getState().size() + object.getEnvelope().size(),
                  object -> rewriter.put(restore, table, seat.getId(), object));
            })
        .map(all -> Collections.frequency(all, false));
  }

  /** Restores ids that the backup has as lost or deleted. */
  public Async<Done> put(long restore, String className, List<Absence> absences) {
    return step(
        restore,
        () ->
            configView.control().savers().then(saves -> put(restore, className, absences, saves)));
  }

  private Async<Done> put(
      long restore,
      String className,
      List<Absence> absences,
      BiPredicate<Seat, ObjectClass> saves) {
    rewriter.requireLoading(restore);
    ObjectClass type = configView.objectClass(className);
    Seat own = configView.seat(configView.ownSeat());
    int home =
        Stream.concat(Stream.of(own), configView.joined().stream())
            .filter(seat -> saves.test(seat, type))
            .findFirst()
            .orElse(own)
            .getId();
    return work.runAll(
            Work.BULK, absences, _ -> 0, each -> rewriter.put(restore, type.getTable(), home, each))
        .map(all -> Done.DONE);
  }

  /** Only once everything has been put: deletes some of the rest. True if the shard has more. */
  public Async<Boolean> clear(long restore, Source source, String className, int shard) {
    return sweep(restore, source, className, shard, false);
  }

  /**
   * For a class that is restored whole: drops some of the states that have yet to be replaced, as
   * the disks may not hold them beside the backup's. True if the shard has more.
   */
  public Async<Boolean> makeRoom(long restore, Source source, String className, int shard) {
    return sweep(restore, source, className, shard, true);
  }

  private Async<Boolean> sweep(
      long restore, Source source, String className, int shard, boolean forRoom) {
    return step(
            restore,
            () ->
                rpc.ask(
                    source.seat(),
                    ClusterRequest.newBuilder()
                        .setTable(configView.objectClass(className).getTable())
                        .setHash(Source.hashIn(shard, source.shards()))
                        .setForRoom(forRoom)
                        .setClearRest(restore)))
        .map(ClusterAnswer::getMore);
  }

  /** The same for single objects, at every seat that may have a record of them. */
  public Async<Done> clear(long restore, String className, List<String> ids) {
    return sweep(restore, className, ids, false);
  }

  /** Drops the states of single objects that have yet to be replaced. */
  public Async<Done> makeRoom(long restore, String className, List<String> ids) {
    return sweep(restore, className, ids, true);
  }

  private Async<Done> sweep(long restore, String className, List<String> ids, boolean forRoom) {
    ids.forEach(Refusals::checkId);
    return step(
        restore,
        () -> {
          int table = configView.objectClass(className).getTable();
          var cleared = new ArrayList<Async<Done>>();
          for (ListChain chain : configView.chains(table)) {
            for (String id : ids) {
              cleared.add(clearer.clearAt(table, chain.getSubject(), id, restore, forRoom));
            }
          }
          return Async.all(cleared).map(all -> Done.DONE);
        });
  }

  /**
   * Opens the group. That takes two changes, as the second is made only when the first has reached
   * every active host, and so none that serves a game server would still take a late request.
   */
  public Async<Done> finish(long restore, @Nullable Integer era, String author) {
    Configuration present = configView.group().configuration();
    if (!present.hasRestore() && present.getVersion() > restore) {
      requireEra(era);
      return Async.DONE;
    }
    if (present.getRestore().getSince() == restore && present.getRestore().getLoaded()) {
      return change(new ConfigChange.EndRestore(), present.getVersion(), author)
          .map(open -> Done.DONE);
    }
    rewriter.requireLoading(restore);
    return change(new ConfigChange.EndRestore(), restore, author)
        .then(loaded -> configView.control().catchUpWithGroup(restore + 1))
        .then(caughtUp -> finish(restore, era, author));
  }

  private <T> Async<T> step(long restore, Supplier<Async<T>> step) {
    Async<?> caughtUp = configView.control().catchUpWithGroup(restore);
    return caughtUp.then(_ -> step.get()).recover(Restores::awaitRules);
  }

  /**
   * Rules are often unmet only while a host restarts, and giving up would leave the group closed.
   */
  private static <T> Async<T> awaitRules(Refusal refusal) {
    throw refusal.code() == ErrorCode.RULES_UNMET
        ? new Refusal(
            ErrorCode.CHANGE_PENDING,
            CANNOT_SAVE
                + ": "
                + refusal.reason()
                + ". If that lasts, add hosts or `class apply` rules that can be met, and run this again")
        : refusal;
  }

  private Muster.Builder count() {
    return Muster.newBuilder().setStep(Muster.Step.COUNT).setVersion(configView.version());
  }

  private static Refusal conflict(String why) {
    return new Refusal(ErrorCode.CONFLICT, why);
  }

  private static Refusal behind() {
    return new Refusal(
        ErrorCode.CHANGE_PENDING, "waiting for this host to learn of a later configuration");
  }

  private Async<Configuration> change(ConfigChange change, long after, String author) {
    return configView
        .control()
        .change(change, after, author)
        .recover(
            refusal -> {
              throw refusal.code() == ErrorCode.CONFLICT ? behind() : refusal;
            });
  }
}
