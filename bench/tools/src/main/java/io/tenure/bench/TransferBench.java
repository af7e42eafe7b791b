package io.tenure.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.client.Claim;
import io.tenure.client.Live;
import io.tenure.client.Tenure;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times letters, posts, looks, parties and atomic writes. Every outcome is checked. */
public final class TransferBench {
  private static final String CLASS = "inventory";
  private static final int ROUNDS = 9;
  private static final int PARTY = 40;
  private static final int SENDERS_IN_A_REGION = 200;
  private static final Duration WARM_UP = Duration.ofSeconds(10);
  private static final Duration SPAN = Duration.ofSeconds(10);

  /** For the steps in the background, so that no call is timed behind the last one's. */
  private static final Duration REST = Duration.ofMillis(300);

  private static final byte[] COIN = {1};
  private static final Live.Codec<Long> COINS =
      Live.Codec.of(
          bytes -> bytes.length == 0 ? 0 : Long.parseLong(new String(bytes, UTF_8)),
          coins -> coins.toString().getBytes(UTF_8));

  private final List<Tenure> regions;
  private final Map<String, List<Double>> figures = new TreeMap<>();

  private TransferBench(List<Tenure> regions) {
    this.regions = regions;
  }

  /** Takes a host in each of several regions, and prints medians. The first has the busy object. */
  public static void main(String[] args) throws InterruptedException {
    var bench = new TransferBench(Stream.of(args).map(Tenure::connect).toList());
    bench.busyObject();
    for (int round = 0; round < ROUNDS; round++) {
      bench.calls("r" + round);
    }
    System.out.println(bench.medians());
    bench.regions.forEach(Tenure::close);
  }

  private void calls(String name) throws InterruptedException {
    Tenure home = regions.get(0);
    Tenure away = regions.get(1);
    try (Live<Long> ann = open(home, name + "-ann");
        Live<Long> bob = open(home, name + "-bob");
        Live<Long> cat = open(away, name + "-cat")) {
      var arrived = new Semaphore(0);
      cat.onLetter(
          (coins, _) -> {
            arrived.release();
            return coins + 1;
          });
      ann.change(_ -> 3L);
      time("write", ann::save);
      time("atomicWrite", () -> home.together(ann.changing(n -> n - 1), bob.changing(n -> n + 1)));
      time("look", () -> require(home.look(CLASS, bob.id()).getVersion() == 1));
      time("lookAway", () -> require(away.look(CLASS, bob.id()).getVersion() == 1));
      time("send", () -> ann.send(CLASS, bob.id(), COIN, n -> n - 1));
      time(
          "letterArrives",
          () -> {
            ann.send(CLASS, cat.id(), COIN, n -> n - 1);
            arrived.acquireUninterruptibly();
          });
      time("post", () -> require(home.post(CLASS, bob.id(), "near", Instant.now(), COIN)));
      time("postAway", () -> require(away.post(CLASS, bob.id(), "far", Instant.now(), COIN)));
    }
    List<String> ids = IntStream.range(0, PARTY).mapToObj(i -> name + "-" + i).toList();
    home.activateAll(CLASS, ids, Claim.FAIL.orCreate()).close();
    Thread.sleep(REST);
    time("partyAway", () -> require(away.activateAll(CLASS, ids, Claim.FAIL).failed().isEmpty()));
  }

  /** Each sender makes one write after another. */
  private void busyObject() throws InterruptedException {
    Live<Long> bank = open(regions.get(0), "bank").onLetter((coins, _) -> coins + 1);
    var sent = new AtomicLong();
    long end = System.nanoTime() + WARM_UP.plus(SPAN).toNanos();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < SENDERS_IN_A_REGION * regions.size(); i++) {
        Tenure region = regions.get(i % regions.size());
        String id = "sender-" + i;
        threads.execute(() -> deposit(open(region, id), bank, sent, end));
      }
      Thread.sleep(WARM_UP);
      long before = bank.get();
      Thread.sleep(SPAN);
      figures.put("lettersPerSecond", List.of((bank.get() - before) / (double) SPAN.toSeconds()));
    }
    for (int tries = 0; bank.get() < sent.get() && tries < 600; tries++) {
      Thread.sleep(100);
    }
    bank.close();
    require(
        COINS.decode(regions.get(0).look(CLASS, "bank").getState().toByteArray()) == sent.get());
  }

  /** No more are under way than the bank has room for, as a letter that finds it full must wait. */
  private static void deposit(Live<Long> sender, Live<Long> bank, AtomicLong sent, long end) {
    while (System.nanoTime() < end) {
      if (sent.incrementAndGet() - bank.get() <= Limits.INBOX_LETTERS) {
        sender.send(CLASS, bank.id(), COIN, n -> n - 1);
      } else {
        sent.decrementAndGet();
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    }
    sender.close();
  }

  private static Live<Long> open(Tenure server, String id) {
    return server.open(CLASS, id, Claim.FAIL.orCreate(), COINS);
  }

  private static void require(boolean right) {
    if (!right) {
      throw new IllegalStateException("a call gave a wrong answer");
    }
  }

  private void time(String figure, Runnable call) throws InterruptedException {
    long began = System.nanoTime();
    call.run();
    figures.computeIfAbsent(figure, _ -> new ArrayList<>()).add((System.nanoTime() - began) / 1e6);
    Thread.sleep(REST);
  }

  private String medians() {
    return figures.entrySet().stream()
        .map(each -> "\"%s\": %s".formatted(each.getKey(), median(each.getValue())))
        .collect(Collectors.joining(", ", "{", "}"));
  }

  private static double median(List<Double> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }
}
