package io.tenure.archive;

import static java.util.Objects.requireNonNull;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Erasures;
import io.tenure.archive.files.UnsentLetters;
import io.tenure.archive.files.Upkeep;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Patience;
import io.tenure.cli.data.Backoff;
import io.tenure.cli.data.ObjectName;
import io.tenure.cli.data.Pending;
import io.tenure.cli.data.Ticker;
import io.tenure.cli.data.Visit;
import io.tenure.core.port.Release;
import io.tenure.host.api.BackupRoutes;
import io.tenure.host.api.PurgeRoutes;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.status.AllClusters;
import io.tenure.host.status.Status;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure history erase}. Every step is safe to repeat. */
@Command(
    name = "erase",
    description =
        "Deletes objects, and removes all their states from the hosts' disks and the archive. Ends when that is done.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class EraseCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(500);

  /** A host limits the size of a request. */
  private static final int NAMES_AT_ONCE = 4_000;

  @Mixin HostOption host;
  @Mixin ArchiveOption place;
  @Mixin Output out;

  @Parameters(
      paramLabel = "CLASS/ID",
      arity = "1..*",
      description = "Every host rewrites its log, so name many at once.")
  List<String> names;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "1h",
      description =
          "How long to wait for each deletion, and then for the hosts' logs. Default: 1h.")
  Duration timeout;

  @Option(
      names = "--switched-off",
      paramLabel = "CLUSTER",
      split = ",",
      description =
          "Retired or abandoned clusters whose silent hosts are off, and not just cut off. Wipe their disks.")
  List<String> switchedOff = new ArrayList<>();

  private String group;
  private Patience patience;

  private record Report(int erased, int hosts) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ObjectName> objects = names.stream().map(ObjectName::parse).distinct().toList();
    patience = new Patience(timeout);
    HostClient named =
        host.client()
            .within(
                patience,
                "the objects are not yet erased; run this again, perhaps with a longer --timeout");
    Map<String, ClassEntry> classes = named.get("/v1/classes", ClassRoutes.Listing.class).classes();
    Map<String, List<String>> ids =
        objects.stream()
            .collect(
                Collectors.groupingBy(
                    ObjectName::className,
                    Collectors.mapping(ObjectName::id, Collectors.toList())));
    if (!classes.keySet().containsAll(ids.keySet())) {
      throw CommandFailure.badInput("the group's classes are " + classes.keySet());
    }
    Status status = named.get("/v1/status", Status.class);
    if (status.release() == null || !Release.parse(status.release()).atLeast(Release.V0_5_1)) {
      throw CommandFailure.refused(
          "that host does not list every cluster that may have these states; name one that runs 0.5.1 or later");
    }
    String group = status.group();
    // Without history there may be no archive yet, but restores need its list all the same.
    Archive archive =
        Archiver.withHistory(classes).isEmpty()
            ? Archive.openOrMake(place.named(), requireNonNull(group))
            : place.open();
    archive.requireGroup(group);
    this.group = archive.group();
    BackupRoutes.Standing standing = standing(named);
    var list = new PurgeRoutes.ErasureList(archive.id(), place.named());
    Pending.begin(out::progress, () -> named.post("/v1/archive/erasures", list, Map.class));
    var erased = new ArrayList<PurgeRoutes.Erased>();
    var refused = new ArrayList<String>();
    var unnoted = new ArrayList<ObjectName>();
    for (ObjectName object : objects) {
      // With one deadline, a long list would run out of time at the same name in every run.
      patience.restart();
      try (var visit = new Visit(named, object)) {
        Visit.Reach reach = visit.erase();
        try {
          noteLetters(archive, object);
        } catch (IOException unread) {
          unnoted.add(object); // That must not keep any state on the hosts.
        }
        // An id with no object may have yet to be minted, and must then keep its history.
        boolean found = reach.generation() != Erasures.EVERY_GENERATION;
        archive.noteErased(
            object.className(),
            object.id(),
            found ? reach : reachOfAbsent(named, object, standing));
        erased.add(new PurgeRoutes.Erased(object.className(), object.id(), reach.generation()));
      } catch (CommandFailure failure) {
        refused.add(object.className() + "/" + object.id());
        out.progress(Output.oneLine(refused.getLast()) + ": " + failure.getMessage());
      }
    }
    out.progress(erased.size() + " deleted. Waiting for every host to rewrite its log");
    int hosts;
    try {
      hosts = removeStates(named, archive, erased, refused);
      for (ObjectName object : unnoted) {
        noteLetters(archive, object);
      }
      for (var each : ids.entrySet()) {
        new Upkeep(archive).scrub(each.getKey(), each.getValue());
      }
      requireEra(named, standing.era());
    } catch (CommandFailure unfinished) {
      String left =
          refused.isEmpty()
              ? "the objects are deleted, but not yet erased"
              : "%d objects are deleted, but not yet erased, and these may not even be deleted: %s"
                  .formatted(erased.size(), String.join(" ", refused));
      throw unfinished.reworded(
          left + "; run this again with every name. " + unfinished.getMessage());
    }
    if (!refused.isEmpty()) {
      throw CommandFailure.refused(
          "%d objects are erased, but not these; run this again for them: %s"
              .formatted(erased.size(), String.join(" ", refused)));
    }
    out.print(
        new Report(objects.size(), hosts),
        () ->
            "%d objects are erased from %d hosts and the archive. Backups and exports that you keep still have them, so give every restore this --archive"
                .formatted(objects.size(), hosts));
    return 0;
  }

  private static void noteLetters(Archive archive, ObjectName object) throws IOException {
    new UnsentLetters(archive).note(object.className(), object.id(), System.currentTimeMillis());
  }

  /** Gives the number of hosts. An id that has been minted meanwhile moves to the refused. */
  private int removeStates(
      HostClient named, Archive archive, List<PurgeRoutes.Erased> erased, List<String> refused)
      throws IOException, InterruptedException {
    // Hosts keep a change until it is archived, so after this none is on its way there.
    patience.restart();
    int hosts = purge(named, erased);
    for (PurgeRoutes.Erased each : List.copyOf(erased)) {
      if (each.generation() == Erasures.EVERY_GENERATION
          && new Upkeep(archive).knows(each.className(), each.id())) {
        patience.restart();
        if (isGone(named, new ObjectName(each.className(), each.id()))) {
          archive.noteErased(each.className(), each.id(), new Visit.Reach(each.generation(), 0));
        } else {
          erased.remove(each);
          refused.add(each.className() + "/" + each.id());
        }
      }
    }
    return hosts;
  }

  private void requireEra(HostClient named, int era) {
    patience.restart();
    if (standing(named).era() != era) {
      throw CommandFailure.refused("A restore or a loss may have brought objects back meanwhile");
    }
  }

  private boolean isGone(HostClient named, ObjectName object) {
    try {
      Pending.begin(out::progress, () -> named.get(object.path() + "?state=false", Map.class));
      return false;
    } catch (CommandFailure failure) {
      return failure.code() == ErrorCode.NOT_FOUND;
    }
  }

  private BackupRoutes.Standing standing(HostClient named) {
    return Pending.begin(
        out::progress, () -> named.get("/v1/restore", BackupRoutes.Standing.class));
  }

  /**
   * For a minted id that had no object. Hosts mark it in the directory unless it may yet be minted.
   * Older ones cannot tell, and then it is taken for deleted.
   */
  private Visit.Reach reachOfAbsent(
      HostClient named, ObjectName object, BackupRoutes.Standing standing) {
    var ids = new BackupRoutes.SavedIds(object.className(), List.of(object.id()), 0);
    boolean mayBeMinted =
        standing.runs(Release.V0_5_1)
            && Pending.begin(
                    out::progress,
                    () -> named.post("/v1/restore/marks", ids, BackupRoutes.Marks.class))
                .erasedMs()
                .isEmpty();
    return mayBeMinted ? Erasures.UNMINTED : Erasures.GONE;
  }

  /**
   * Two rounds. Until the first ends, a host that is done can be sent a shard that still has a
   * state. After it, there is none to send.
   */
  static List<PurgeRoutes.Wish> wishes(List<PurgeRoutes.Erased> erased) {
    var numbers = new SecureRandom();
    return Stream.of(erased, erased)
        .flatMap(round -> round.stream().gather(Gatherers.windowFixed(NAMES_AT_ONCE)))
        .map(page -> new PurgeRoutes.Wish(numbers.nextLong(1L << 53), page))
        .toList();
  }

  private int purge(HostClient named, List<PurgeRoutes.Erased> erased) throws InterruptedException {
    int hosts = 0;
    for (PurgeRoutes.Wish wish : wishes(erased)) {
      hosts = purge(named, wish);
    }
    return hosts;
  }

  private int purge(HostClient named, PurgeRoutes.Wish wish) throws InterruptedException {
    var ticker = new Ticker(out::progress);
    while (true) {
      var awaited = new ArrayList<String>();
      try {
        int hosts = askAll(named, wish, awaited);
        if (awaited.isEmpty()) {
          return hosts;
        }
      } catch (CommandFailure unheard) {
        if (unheard.code() != null && !Backoff.isPassing(unheard.code())) {
          throw unheard;
        }
        awaited.add(named.url() + ": " + unheard.getMessage());
      }
      if (patience.left().isNegative()) {
        throw CommandFailure.refused(awaited.getFirst());
      }
      ticker.accept("Waiting for " + awaited.getFirst());
      Thread.sleep(POLL);
    }
  }

  /** Gives the number of hosts, and adds to what is awaited. */
  private int askAll(HostClient named, PurgeRoutes.Wish wish, List<String> awaited) {
    int hosts = 0;
    AllClusters all = named.get("/v1/clusters", AllClusters.class);
    if (!group.equals(all.group())) {
      throw CommandFailure.of(ErrorCode.UNAVAILABLE, "it is not in group " + group + " now");
    }
    for (AllClusters.Entry cluster : all.clusters()) {
      if (cluster.state().equals("unjoined")) {
        continue;
      }
      String path =
          "/v1/archive/purge?group=" + group + "&cluster=" + HostClient.encode(cluster.name());
      boolean hasLeft = cluster.leftIn() != 0;
      if (!cluster.allAnswer() && !(hasLeft && switchedOff.contains(cluster.name()))) {
        awaited.add(
            cluster.describe()
                + " has hosts that do not answer; start them, or wipe their disks and "
                + (hasLeft ? "give --switched-off " + cluster.name() : "remove them"));
      }
      for (HostClient each : Archiver.clientsOf(named, cluster.http())) {
        ask(each, path, wish).ifPresent(why -> awaited.add(each.url() + ": " + why));
        hosts++;
      }
    }
    return hosts;
  }

  private static Optional<String> ask(HostClient host, String path, PurgeRoutes.Wish wish) {
    try {
      return Optional.ofNullable(host.post(path, wish, PurgeRoutes.Progress.class).awaited());
    } catch (CommandFailure unheard) {
      return Optional.of(String.valueOf(unheard.getMessage()));
    }
  }
}
