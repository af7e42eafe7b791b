package io.tenure.core.shard.terms;

import io.tenure.core.controller.Controller;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.DiskInquiry;
import io.tenure.core.wire.DiskReport;
import io.tenure.core.wire.DiskReports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * On the controller's leader: asks hosts how far their disks got, one call per host for all shards.
 * An answer holds for as long as that process runs and no later term opens.
 */
final class Canvass {
  private static final long TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  private record Round(
      ShardId shard, Object since, Set<Peer> asked, Map<Peer, DiskReport> reports) {}

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Controller controller;
  private final Consumer<ShardId> onNews;
  private final Map<ShardId, Round> rounds = new HashMap<>();
  private final Map<Peer, List<Round>> unasked = new LinkedHashMap<>();

  Canvass(
      Scheduler scheduler, Messenger messenger, Controller controller, Consumer<ShardId> onNews) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.controller = controller;
    this.onNews = onNews;
  }

  /**
   * The answers so far, by host. The others are asked at the next {@link #ask}.
   *
   * @param since stands for the last event that made earlier answers void
   */
  Map<String, DiskReport> answers(ShardId shard, Object since, List<Peer> processes) {
    Round round = rounds.get(shard);
    if (round == null || !round.since().equals(since)) {
      round = new Round(shard, since, new HashSet<>(), new HashMap<>());
      rounds.put(shard, round);
    }
    var answers = new TreeMap<String, DiskReport>();
    for (Peer process : processes) {
      DiskReport report = round.reports().get(process);
      if (report != null) {
        answers.put(process.name(), report);
      } else if (round.asked().add(process)) {
        unasked.computeIfAbsent(process, absent -> new ArrayList<>()).add(round);
      }
    }
    return answers;
  }

  void forget(ShardId shard) {
    rounds.remove(shard);
  }

  void ask() {
    unasked.forEach(this::ask);
    unasked.clear();
  }

  private void ask(Peer process, List<Round> asked) {
    DiskInquiry.Builder inquiry = DiskInquiry.newBuilder().setPosition(controller.position());
    asked.forEach(round -> inquiry.addShards(round.shard().packed()));
    messenger
        .call(process.address(), inquiry.build(), DiskReports.class, TIMEOUT_NANOS)
        .whenDone(
            reply -> {
              if (reply.getIncarnation() == process.incarnation()) {
                record(process, asked, reply);
              } else {
                askAgain(process, asked);
              }
            },
            refusal -> askAgain(process, asked));
  }

  private void record(Peer process, List<Round> asked, DiskReports reply) {
    var byShard = new HashMap<Long, DiskReport>();
    reply.getReportsList().forEach(report -> byShard.put(report.getShard(), report));
    for (Round round : asked) {
      round
          .reports()
          .put(
              process,
              byShard.getOrDefault(round.shard().packed(), DiskReport.getDefaultInstance()));
      onNews.accept(round.shard());
    }
  }

  private void askAgain(Peer process, List<Round> asked) {
    scheduler.after(
        RETRY_NANOS,
        () -> {
          for (Round round : asked) {
            round.asked().remove(process);
            onNews.accept(round.shard());
          }
        });
  }
}
