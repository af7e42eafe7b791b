package io.tenure.archive;

import static java.util.Objects.requireNonNull;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Upkeep;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.wire.FeedPull;
import io.tenure.host.api.HistoryRoutes;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.status.HttpAddresses;
import io.tenure.host.status.Status;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows the group's classes, clusters and hosts, and keeps a {@link Chore} going for each job.
 */
final class Archiver {
  private static final Duration LOOK_AROUND = Duration.ofSeconds(3);
  private static final Duration READ_CLOCKS = Duration.ofSeconds(2);
  private static final Duration TEND = Duration.ofSeconds(10);
  private static final Duration PULL_TIMEOUT = Duration.ofSeconds(10);
  private static final int VERSIONS_SHOWN = 100;

  /**
   * What to archive.
   *
   * @param clusters empty for all
   * @param part from 1
   */
  record Job(
      List<String> clusters,
      int part,
      int parts,
      Duration interval,
      Duration keep,
      Duration baseEvery,
      boolean takeOver) {
    boolean covers(String cluster) {
      return clusters.isEmpty() || clusters.contains(cluster);
    }
  }

  private final Archive archive;
  private final HostClient named;
  private final Job job;
  private final Consumer<String> log;
  private final Map<String, List<HostClient>> hosts = new ConcurrentHashMap<>();
  private final Map<String, Chore> chores = new HashMap<>();
  private final BlockingQueue<Throwable> fatal = new LinkedBlockingQueue<>();
  private final Clocks clocks = new Clocks();
  private final Chore lookout;
  private volatile HostClient contact;

  Archiver(Archive archive, HostClient named, Job job, Consumer<String> log) {
    this.archive = archive;
    this.named = named.at(named.url(), PULL_TIMEOUT);
    this.job = job;
    this.log = log;
    contact = this.named;
    lookout = new Chore("finding hosts", log, fatal::add, this::lookAround);
  }

  /** Waits until a chore cannot go on, and says why. */
  String awaitFailure() throws InterruptedException {
    return fatal.take().toString();
  }

  void stop() throws InterruptedException {
    lookout.close();
    lookout.awaitEnd();
    chores.values().forEach(Chore::close);
    for (Chore chore : chores.values()) {
      chore.awaitEnd();
    }
  }

  private Duration lookAround() {
    try {
      Status status = contact.get("/v1/status", Status.class);
      archive.requireGroup(status.group());
      Set<String> classes =
          withHistory(contact.get("/v1/classes", ClassRoutes.Listing.class).classes());
      // A retired cluster may still have changes to give.
      status.clusters().stream()
          .map(Status.Cluster::name)
          .filter(job::covers)
          .forEach(cluster -> follow(cluster, classes));
      for (Status.Cluster other : status.clusters()) {
        if (!job.covers(other.name()) && other.state().equals("joined") && !classes.isEmpty()) {
          String className = classes.iterator().next();
          keepGoing("the clocks of " + other.name(), () -> readClock(other.name(), className));
        }
      }
      keepContactJoined(status);
    } catch (CommandFailure failure) {
      contactOneOf(
          Stream.concat(Stream.of(named), hosts.values().stream().flatMap(List::stream)).toList());
      throw failure;
    }
    if (job.part() == 1) {
      keepGoing("bases", new BaseTaker(archive, () -> contact, job, log));
    }
    return LOOK_AROUND;
  }

  /** Only a joined cluster makes a cut for a base. */
  private void keepContactJoined(Status status) {
    List<String> joined =
        status.clusters().stream()
            .filter(cluster -> cluster.state().equals("joined") && !cluster.dark())
            .map(Status.Cluster::name)
            .toList();
    if (joined.stream().noneMatch(name -> status.host().startsWith(name + "/"))) {
      contactOneOf(
          joined.stream().flatMap(name -> hosts.getOrDefault(name, List.of()).stream()).toList());
    }
  }

  private void contactOneOf(List<HostClient> known) {
    if (!known.isEmpty()) {
      contact = known.get(ThreadLocalRandom.current().nextInt(known.size()));
    }
  }

  static Set<String> withHistory(Map<String, ClassEntry> classes) {
    return classes.entrySet().stream()
        .filter(each -> each.getValue().named(each.getKey()).history())
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  static List<HostClient> hostsOf(HostClient contact, String cluster) {
    String path = "/v1/http-addresses?all&cluster=" + HostClient.encode(cluster);
    return clientsOf(contact, contact.get(path, HttpAddresses.Listing.class).hosts());
  }

  static List<HostClient> clientsOf(HostClient contact, List<HttpAddresses.Entry> hosts) {
    return hosts.stream().map(entry -> contact.at(entry.url(), PULL_TIMEOUT)).toList();
  }

  private void follow(String cluster, Set<String> classes) {
    List<HostClient> found = hostsOf(contact, cluster);
    if (found.isEmpty()) {
      return; // It may be cut off from the contact, and not from here.
    }
    hosts.put(cluster, found);
    for (String className : classes) {
      var name = new Series.Name(className, cluster, job.part(), job.parts());
      keepGoing(
          name.toString(),
          new Puller(
              archive,
              name,
              job.takeOver(),
              job.interval(),
              () -> requireNonNull(hosts.get(cluster)),
              clocks,
              log));
      keepGoing(
          "tending " + name,
          () -> {
            new Upkeep(archive).tend(name, System.currentTimeMillis() - job.keep().toMillis());
            return TEND;
          });
    }
    if (job.part() == 1) {
      found.forEach(host -> keepGoing("answering " + host.url(), () -> answerQuestions(host)));
    }
  }

  /** Another archiver has that cluster, but only one process can compare two clocks. */
  private Duration readClock(String cluster, String className) throws IOException {
    var ofNoShard =
        FeedPull.newBuilder()
            .setClassName(className)
            .setArchive(archive.id())
            .setPart(Integer.MAX_VALUE - 1)
            .setParts(Integer.MAX_VALUE)
            .build();
    try {
      List<HostClient> found = hostsOf(contact, cluster);
      if (!found.isEmpty()) {
        HostClient host = found.get(ThreadLocalRandom.current().nextInt(found.size()));
        // The first waits for a connection, which blurs its reading.
        Puller.pages(host, archive.group(), cluster, ofNoShard, clocks);
        Puller.pages(host, archive.group(), cluster, ofNoShard, clocks);
      }
    } catch (CommandFailure unheard) {
      // The files say that some clocks were not compared.
    }
    return READ_CLOCKS;
  }

  private void keepGoing(String name, Chore.Step step) {
    chores.computeIfAbsent(name, _ -> new Chore(name, log, fatal::add, step));
  }

  private Duration answerQuestions(HostClient host) throws IOException {
    HistoryRoutes.Questions asked;
    try {
      asked =
          host.post(
              "/v1/archive/questions?group=" + archive.group(),
              Map.of(),
              HistoryRoutes.Questions.class);
    } catch (CommandFailure down) {
      return LOOK_AROUND;
    }
    for (HistoryRoutes.Question question : asked.questions()) {
      Archive.Past past =
          archive.past(question.className(), question.id(), 0, Long.MAX_VALUE, false);
      List<HistoryRoutes.Version> latest =
          past.changes().stream()
              .skip(Math.max(0, past.changes().size() - VERSIONS_SHOWN))
              .map(
                  each ->
                      new HistoryRoutes.Version(
                          Instant.ofEpochMilli(each.timeMs()).toString(),
                          each.kind(),
                          each.version(),
                          each.writer(),
                          each.cluster()))
              .toList();
      var found =
          new HistoryRoutes.Versions(latest, past.gaps().stream().map(Gap::describe).toList());
      host.post(
          "/v1/archive/answers", new HistoryRoutes.Answer(question.number(), found), Map.class);
    }
    return Duration.ZERO;
  }
}
