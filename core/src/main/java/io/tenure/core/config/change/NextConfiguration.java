package io.tenure.core.config.change;

import io.tenure.core.port.Release;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClassHeir;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.PastChange;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.VersionGap;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the next version from the present one, or refuses the change and says why. */
public final class NextConfiguration {
  /** The summary of a version that differs from the last only in its comment. */
  public static final String NO_CHANGE = "no change";

  public static final int MAX_JOINED = 64;
  static final int HISTORY = 64;

  /** Every host holds the whole configuration, and gossip carries it in one message. */
  private static final int MAX_CLASS_BYTES = 256 << 10;

  /** Far more versions than operators make while a rebuild's survivors are away. */
  private static final long LEAST_SKIP = 1_000_000;

  private final Configuration current;
  private final Surroundings world;
  private final Configuration.Builder next;

  private NextConfiguration(Configuration current, Surroundings world, long nowMillis) {
    this.current = current;
    this.world = world;
    next = current.toBuilder().setVersion(current.getVersion() + 1).clearChains().clearFolded();
    if (world.mayHaveForgottenVersions()) {
      // The clock also passes the numbers of an earlier rebuild that was itself forgotten.
      next.setVersion(Math.max(current.getVersion() + LEAST_SKIP, nowMillis / 1_000));
      next.addGaps(
          VersionGap.newBuilder().setAfter(current.getVersion()).setNext(next.getVersion()));
    }
    new ChainIndex(current)
        .all()
        .forEach(chain -> next.addChains(Chains.pruned(chain, Gone.in(current), world)));
    if (current.getUpgradedVersion() != 0 || world.isUpgraded()) {
      next.setUpgradedVersion(next.getVersion());
    }
  }

  /**
   * The next configuration.
   *
   * @param current before the first configuration, one that has only the leases
   * @param entry the change's author, comment, id and time
   */
  public static Configuration of(
      Configuration current, ConfigChange change, Surroundings world, PastChange entry) {
    var maker = new NextConfiguration(current, world, entry.getTimestampMs());
    String summary = maker.apply(change);
    Configuration made = maker.finish(entry.toBuilder().setSummary(summary));
    if (made.getClassesList().stream().mapToInt(ObjectClass::getSerializedSize).sum()
        > MAX_CLASS_BYTES) {
      throw new Refusal(
          ErrorCode.TOO_LARGE, "the rules of all classes together have at most 256 KiB");
    }
    if (!change.strand()) {
      requireNothingStranded(made, world);
    }
    return made;
  }

  /** What the configuration's removals put out of reach, in words. */
  public static List<String> newlyStranded(Configuration next, Surroundings world) {
    var handovers = new Handovers(next, world);
    return Stream.concat(strandedObjects(next, handovers), strandedSlots(next, handovers)).toList();
  }

  private static Stream<String> strandedSlots(Configuration next, Handovers handovers) {
    var slots = new TreeSet<Integer>();
    var awaited = new TreeSet<String>();
    for (Handovers.Unfinished handover : handovers.unfinished()) {
      if (ChainId.isDirectory(handover.chain())
          && handover.waitsFor().stream().anyMatch(seat -> leavesWith(next, seat))) {
        slots.add(handover.chain().getSubject());
        awaited.addAll(Seats.names(handover.waitsFor()));
      }
    }
    return slots.isEmpty()
        ? Stream.empty()
        : Stream.of(
            "new names in %d of the %d directory slots, until %s returns"
                .formatted(slots.size(), DirectorySlots.COUNT, String.join(" or ", awaited)));
  }

  /**
   * Whether this version retires the seat's cluster. One that gives shards up changes its seat or
   * its keeper, so the seat's own removal says nothing of that.
   */
  private static boolean leavesWith(Configuration next, Seat seat) {
    return Seats.of(next, seat.getClusterId()) == null
        && Seats.joinedIn(next, next.getVersion() - 1).stream()
            .anyMatch(joined -> joined.getClusterId() == seat.getClusterId());
  }

  private static Stream<String> strandedObjects(Configuration next, Handovers handovers) {
    return handovers.unfinished().stream()
        .filter(
            handover -> !ChainId.isDirectory(handover.chain()) && !handover.waitsFor().isEmpty())
        .filter(handover -> leavesWith(next, handover.members().getFirst()))
        .map(
            handover ->
                "the %s objects held by %s, until %s returns"
                    .formatted(
                        handovers.className(handover.chain()),
                        handover.members().getFirst().getCluster(),
                        String.join(" or ", Seats.names(handover.waitsFor()))))
        .distinct();
  }

  private String apply(ConfigChange change) {
    requireDistinct("cluster", change.clusters());
    boolean first = current.getVersion() == 0;
    return switch (change) {
      case ConfigChange.Found(var clusters, var classes) when first -> found(clusters, classes);
      case ConfigChange.Found _ ->
          throw new Refusal(
              ErrorCode.CONFLICT,
              "the group is already founded, and at version " + current.getVersion());
      case ConfigChange.Inject(var clusters, var _, var _) when first -> found(clusters, List.of());
      case ConfigChange _ when first ->
          throw invalid(
              "this host has no configuration; check its --join, or found a new group with"
                  + " 'tenure config inject LIST --after 0'");
      case ConfigChange.Inject(var clusters, var _, var heir) -> inject(clusters, heir);
      case ConfigChange.Add(var clusters) -> add(clusters);
      case ConfigChange.Retire(var leaving, var _, var heir) -> retire(leaving, heir);
      case ConfigChange.ApplyClasses(var classes) -> Classes.apply(next, classes);
      case ConfigChange.Close close -> Closing.apply(next, close, world);
      case ConfigChange.GiveUp shards -> GivingUp.apply(next, shards);
      case ConfigChange.Rebuilt rebuilt -> Rebuilding.apply(next, rebuilt, world);
      case ConfigChange.Unchanged word -> Rebuilding.unchanged(next, word);
      case ConfigChange.KeepOlder kept -> Rebuilding.keepOlder(next, kept, world);
      case ConfigChange.BeginRestore restore -> Restoring.begin(next, restore);
      case ConfigChange.EndRestore _ -> Restoring.end(next);
      case ConfigChange.NoteErasures(var archive) -> Restoring.noteErasures(next, archive);
      case ConfigChange.BindCertificates _ -> bindCertificates();
      case ConfigChange.Abandon(var cluster) -> {
        Abandonment.apply(next, cluster, world);
        yield "abandon " + cluster;
      }
    };
  }

  /** The founder is the first by name, so that operators who race meet at the same controller. */
  private String found(List<String> clusters, List<ClassSpec> classes) {
    add(clusters);
    next.setGroup(
        next.getSeatsList().stream()
            .min(Comparator.comparing(Seat::getCluster))
            .orElseThrow()
            .getClusterId());
    Classes.apply(next.setBoundCertificates(true), classes);
    return "found the group with " + String.join(", ", clusters);
  }

  private String bindCertificates() {
    List<String> older = Gate.keptShutBy(next, world, Release.V0_5);
    if (!older.isEmpty()) {
      throw invalid("this needs release %s on every host; upgrade %s first", Release.V0_5, older);
    }
    next.setBoundCertificates(true);
    return "refuse unbound certificates";
  }

  private String inject(List<String> clusters, @Nullable String heir) {
    List<String> joined = Seats.names(Seats.joined(current));
    List<String> added = clusters.stream().filter(name -> !joined.contains(name)).toList();
    List<String> removed = joined.stream().filter(name -> !clusters.contains(name)).toList();
    if (!added.isEmpty() && !removed.isEmpty()) {
      throw new Refusal(
          ErrorCode.MIXED_CHANGE,
          "a change either adds or removes clusters, and this one adds %s and removes %s; make two"
              .formatted(String.join(", ", added), String.join(", ", removed)));
    }
    if (!removed.isEmpty()) {
      return retire(removed, heir);
    }
    if (heir != null) {
      throw invalid("an heir is named, but no cluster is removed");
    }
    return added.isEmpty() ? NO_CHANGE : add(added);
  }

  private String add(List<String> clusters) {
    List<String> joined = Seats.names(Seats.joined(current));
    if (clusters.isEmpty() || joined.size() + clusters.size() > MAX_JOINED) {
      throw invalid("name at least one cluster, and join at most %d in all", MAX_JOINED);
    }
    for (String name : clusters) {
      if (joined.contains(name)) {
        throw invalid("%s is already joined; if it was rebuilt, retire the old one first", name);
      }
      next.addSeats(
          Seat.newBuilder()
              .setId(next.getSeatsCount() + 1)
              .setCluster(name)
              .setClusterId(world.identify(name))
              .setJoinedVersion(next.getVersion()));
    }
    return "add " + String.join(", ", clusters);
  }

  private String retire(List<String> leaving, @Nullable String heirName) {
    requireDistinct("cluster", leaving);
    List<Seat> joined = Seats.joined(current);
    if (leaving.isEmpty() || !Seats.names(joined).containsAll(leaving)) {
      throw invalid(
          "cannot retire [%s]: the joined clusters are %s",
          String.join(", ", leaving), Seats.listed(joined));
    }
    List<Seat> staying = joined.stream().filter(s -> !leaving.contains(s.getCluster())).toList();
    if (staying.isEmpty()) {
      throw invalid("at least one cluster must stay joined");
    }
    var parts = new ArrayList<String>();
    for (Seat seat : joined) {
      if (!staying.contains(seat)) {
        Seat heir = heir(seat, staying, heirName);
        next.getSeatsBuilder(seat.getId() - 1)
            .setRemovedVersion(next.getVersion())
            .setHeir(heir.getId());
        parts.add("%s (heir %s)".formatted(seat.getCluster(), heir.getCluster()));
      }
    }
    return "retire " + String.join(", ", parts);
  }

  private Seat heir(Seat leaving, List<Seat> staying, @Nullable String name) {
    Seat heir =
        staying.stream()
            .filter(seat -> name == null || seat.getCluster().equals(name))
            .min(Chains.nearestTo(leaving, current.getClassesList(), world))
            .orElseThrow(
                () -> invalid("the heir must be one that stays: %s", Seats.listed(staying)));
    if (!world.serves(heir.getClusterId())) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE,
          "%s does not answer, or waits for word of its disks, so it cannot be the heir; see `tenure status`"
              .formatted(heir.getCluster()));
    }
    return heir;
  }

  private Configuration finish(PastChange.Builder entry) {
    Configuration seated = next.build();
    // A clock that was wrong before, or is wrong now, must not make history run backwards.
    long timestamp = Math.max(entry.getTimestampMs(), current.getTimestampMs() + 1);
    if (next.getHistoryCount() == HISTORY) {
      next.removeHistory(0);
    }
    var lists = new Chains(current, seated, world);
    List<ListChain> chains = lists.reconciled();
    lists.diverted().forEach(chain -> noteClassHeir(chain, entry));
    next.clearChains()
        .addAllChains(chains)
        .setTimestampMs(timestamp)
        .setAuthor(entry.getAuthor())
        .setComment(entry.getComment())
        .addHistory(entry.setVersion(next.getVersion()).setTimestampMs(timestamp));
    // All of them, since an older release may have written long ones.
    next.getHistoryBuilderList().forEach(Summaries::shorten);
    Gate.openIfDue(next, world);
    Parting.mark(next, world);
    WriteOffs.record(current, next);
    return Folding.fold(next.build());
  }

  private void noteClassHeir(ListChain chain, PastChange.Builder entry) {
    Seat heir = Seats.holder(next, chain);
    Seat.Builder seat = next.getSeatsBuilder(chain.getSubject() - 1);
    seat.addClassHeirs(
        ClassHeir.newBuilder()
            .setTable(chain.getTable())
            .setHeir(heir.getId())
            .setList(chain.getListsList().getLast().getIndex()));
    String moved =
        "the %s objects of %s go to %s"
            .formatted(Classes.name(next, chain.getTable()), seat.getCluster(), heir.getCluster());
    entry.setSummary(
        entry.getSummary().equals(NO_CHANGE) ? moved : entry.getSummary() + "; " + moved);
  }

  private static void requireNothingStranded(Configuration next, Surroundings world) {
    List<String> stranded = newlyStranded(next, world);
    if (!stranded.isEmpty()) {
      throw new Refusal(
          ErrorCode.STRANDED,
          "this would strand %s. They would be refused, not lost; to go on, say --strand"
              .formatted(String.join("; ", stranded)));
    }
  }

  static void requireDistinct(String kind, List<String> names) {
    var seen = new HashSet<String>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw invalid("%s %s is named twice", kind, name);
      }
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not worth a dependency.
  static Refusal invalid(String format, Object... parts) {
    return new Refusal(ErrorCode.INVALID, format.formatted(parts));
  }
}
