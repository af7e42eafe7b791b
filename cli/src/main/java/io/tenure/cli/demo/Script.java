package io.tenure.cli.demo;

import io.tenure.check.Checker;
import io.tenure.check.HistoryWriter;
import io.tenure.check.Report;
import io.tenure.client.Observer;
import io.tenure.client.Options;
import io.tenure.client.Tenure;
import io.tenure.sim.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/** The demo's story, step by step. */
final class Script {
  private static final Duration SCENE = Duration.ofSeconds(4);

  /** Short, so that a trader who meets the outage soon turns to other players. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final Stage stage;
  private final Consumer<String> say;
  private final Market market = new Market();
  private final Stopwatch stopwatch = new Stopwatch();

  Script(Stage stage, Consumer<String> say) {
    this.stage = stage;
    this.say = say;
  }

  Outcome play(Path historyFile) throws IOException, InterruptedException {
    List<String> before;
    List<String> after;
    double outageSeconds;
    try (var history = new HistoryWriter(historyFile)) {
      try {
        List.of("use", "usw", "deu").forEach(region -> openServer(region, history));
        before = market.stock();
        say.accept(
            "%d players in use, usw and deu hold %d items, and start to trade"
                .formatted(Market.PLAYERS, before.size()));
        market.startTrading();
        letThemTrade();
        launch(history);
        crash();
        outageSeconds = outage();
        market.stopTrading();
        say.accept("Counting every item, and checking every call against the promises");
        after = market.audit();
      } finally {
        market.shutAll();
      }
    }
    Report verdict = new Checker(Duration.ZERO, Set.of()).checkFiles(List.of(historyFile));
    boolean same = before.equals(after);
    return new Outcome(
        same && verdict.passed(),
        before.size(),
        after.size(),
        same,
        market.completed(),
        market.interrupted(),
        stopwatch.refused(),
        outageSeconds,
        stopwatch.waits(),
        verdict);
  }

  /** Trades on in the clusters that are left, unrecorded, until the process ends. */
  void encore() {
    List.of("use", "usw", "jpn")
        .forEach(region -> market.open(region, connect(region, Observer.NONE)));
    market.startTrading();
  }

  private void launch(HistoryWriter history) throws InterruptedException {
    say.accept("Adding cluster jpn");
    stage.inject(List.of("use", "usw", "deu", "jpn"), "launch in Japan");
    Stage.await("jpn to learn that it is joined", () -> stage.joined("jpn"));
    openServer("jpn", history);
    letThemTrade();
  }

  private void crash() throws InterruptedException {
    say.accept("Killing host use/h2");
    stage.kill("use/h2");
    letThemTrade();
  }

  private double outage() throws InterruptedException {
    say.accept("Outage: killing every host of deu in mid-trade, and retiring the cluster");
    stage.blackOut("deu");
    List<String> displaced = market.shut("deu");
    stage.inject(List.of("use", "usw", "jpn"), "outage in Germany");
    long retired = System.nanoTime();
    say.accept("  Retired. Its heir waits until deu's old owners must have stopped");
    market.itemsOf(displaced);
    double seconds = (System.nanoTime() - retired) / 1e9;
    say.accept(
        String.format(
            Locale.ROOT,
            "  After %.1f s, deu's %d players are all back",
            seconds,
            displaced.size()));
    letThemTrade();
    return seconds;
  }

  /** Insists on a trade, so that the demo cannot pass by standing still. */
  private void letThemTrade() throws InterruptedException {
    long earlier = market.completed();
    Thread.sleep(SCENE);
    Stage.await("a trade to complete", () -> market.completed() > earlier);
    say.accept(
        "  %d trades made, %d cut short".formatted(market.completed(), market.interrupted()));
  }

  private void openServer(String region, HistoryWriter history) {
    var recorder =
        new Recorder(region, System::nanoTime, history::micros, _ -> true, history::record);
    market.open(region, connect(region, stopwatch.before(recorder)));
  }

  private Tenure connect(String region, Observer observer) {
    return Tenure.connect(
        Options.of(stage.addresses(region))
            .withLabel("game server in " + region)
            .withTimeout(CALL_TIMEOUT)
            .withObserver(observer));
  }
}
