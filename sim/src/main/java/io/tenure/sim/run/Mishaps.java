package io.tenure.sim.run;

import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** Draws one to three losses and up to two outages, each of a few steps, and interleaves them. */
final class Mishaps {
  /**
   * One step of a loss or an outage.
   *
   * @param place where it comes in the run, from 0 to 1
   */
  record Step(double place, Kind kind, Region region, Runnable act) {}

  /** What a step means for the objects in its region. */
  enum Kind {
    /** What a later loss leaves is from this moment. */
    FREEZES,
    DESTROYS,
    DARKENS,
    OTHER
  }

  private record Span(double from, double until) {
    double draw(Dice dice) {
      return from + (until - from) * dice.random().nextDouble();
    }
  }

  private enum Loss {
    PUT_BACK,
    GATHERING,
    REBUILD,
    GIVE_UP
  }

  /** Longer than a cluster takes to tell its witnesses of its work. */
  private static final Duration REPORTING = Duration.ofSeconds(6);

  private static final Span WHOLE_RUN = new Span(0.1, 0.8);
  private static final int MOST_OUTAGES = 2;
  private static final Duration OPENING = Duration.ofSeconds(40);

  private final Theatre theatre;
  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final Story story;
  private final LossLedger ledger;
  private final List<Step> steps = new ArrayList<>();
  private int outages;

  private Mishaps(Theatre theatre) {
    this.theatre = theatre;
    group = theatre.group();
    world = group.world();
    dice = theatre.dice();
    story = theatre.story();
    ledger = theatre.ledger();
  }

  static List<Step> draw(Theatre theatre) {
    var mishaps = new Mishaps(theatre);
    Dice dice = theatre.dice();
    Region victim = mishaps.anyRegion();
    Span gap = mishaps.drawLoss(victim, WHOLE_RUN);
    for (int more = dice.pick(List.of(0, 1, 1, 1, 2)); more > 0; more--) {
      victim = mishaps.mostlyAnother(victim);
      gap = mishaps.drawLoss(victim, dice.oneIn(4) ? WHOLE_RUN : gap);
    }
    if (mishaps.outages < MOST_OUTAGES && dice.oneIn(3)) {
      mishaps.drawOutage(mishaps.anyRegion(), WHOLE_RUN);
    }
    return mishaps.steps.stream().sorted(Comparator.comparingDouble(Step::place)).toList();
  }

  /** A spare has objects only if it happens to be added in time. */
  private Region anyRegion() {
    return dice.pick(dice.oneIn(8) ? theatre.regions() : theatre.joined());
  }

  private Region mostlyAnother(Region region) {
    Region drawn = anyRegion();
    return drawn.equals(region) ? anyRegion() : drawn;
  }

  /**
   * What is left after a loss is mostly from long before it, and the last word may come late.
   * Returns a span in which the cluster can forget things, or has yet to say what it has forgotten.
   */
  private Span drawLoss(Region region, Span within) {
    double strike = within.draw(dice);
    double before = strike * between(0, 1) * between(0, 1);
    Loss loss = dice.oneIn(5) ? Loss.PUT_BACK : dice.pick(List.of(Loss.values()));
    switch (loss) {
      case PUT_BACK -> {
        var snapshot = new AtomicReference<Region.Snapshot>();
        add(before, Kind.FREEZES, region, () -> takeSnapshot(region, snapshot));
        add(strike, Kind.DESTROYS, region, () -> putBack(region, snapshot));
      }
      case GATHERING -> {
        add(before, Kind.FREEZES, region, () -> sendARackAway(region));
        add(strike, Kind.DESTROYS, region, () -> emptyTwoRacks(region));
      }
      case REBUILD -> {
        if (dice.oneIn(2)) {
          add(before, Kind.FREEZES, region, () -> sendARackAway(region));
        }
        add(strike, Kind.DESTROYS, region, () -> destroyTwoRacks(region));
      }
      case GIVE_UP -> add(strike, Kind.DESTROYS, region, () -> emptyAllRacks(region));
    }
    // One that comes amid another's runbook is mostly dealt with first.
    boolean urgent = !within.equals(WHOLE_RUN) && !dice.oneIn(4);
    double firstWord = urgent || dice.oneIn(2) ? strike : between(strike, 1);
    double lastWord = urgent ? strike : between(firstWord, 1);
    add(firstWord, region, () -> speak(region));
    // Only after a put-back do verdicts always wait for the last word.
    boolean waits = !urgent && (loss == Loss.PUT_BACK || dice.oneIn(4));
    if (waits && !dice.oneIn(4)) {
      add(firstWord, region, () -> addASpare(region));
    }
    add(lastWord, region, () -> speak(region));
    Region other = mostlyAnother(region);
    if (outages < MOST_OUTAGES && !other.equals(region) && dice.oneIn(3)) {
      drawOutage(other, new Span(before, strike));
    }
    return waits ? new Span(firstWord, lastWord) : new Span(before, strike);
  }

  /** Most last to the end. */
  private void drawOutage(Region region, Span within) {
    outages++;
    double start = within.draw(dice);
    double retirement = between(start, start + 0.01);
    add(start, Kind.DARKENS, region, () -> darken(region));
    add(retirement, region, () -> retire(region));
    if (dice.oneIn(5)) {
      add(between(retirement, 1), region, () -> abandon(region));
    }
    if (dice.oneIn(4)) {
      add(between(retirement, 1), region, () -> endOutage(region));
    }
  }

  private void takeSnapshot(Region region, AtomicReference<Region.Snapshot> into) {
    if (region.isWhole()) {
      story.tell("snapshot_taken", "a snapshot of " + region);
      into.set(region.snapshot());
    }
  }

  /** Witnesses can miss only what they were never told: see "What no host can know". */
  private void putBack(Region region, AtomicReference<Region.Snapshot> from) {
    Region.Snapshot snapshot = from.get();
    boolean asks = theatre.settings().coldStart() == Settings.ColdStart.ASK;
    if (snapshot == null || (!asks && (region.isDark() || !theatre.isCalm()))) {
      return;
    }
    if (!asks) {
      theatre.travellers().rest();
      world.runFor(REPORTING);
    }
    boolean onlyStores = asks && !ledger.wasStruck(region.name()) && dice.oneIn(4);
    story.tell("fault_put_back", region + (onlyStores ? "'s stores are" : " is") + " put back");
    ledger.putBack(region.name(), snapshot.takenUs());
    region.putBack(snapshot, onlyStores);
  }

  private void sendARackAway(Region region) {
    if (region.isWhole()) {
      story.tell("fault_rack_away", "a rack of " + region + " goes away");
      region.loseTouchWithARack();
      world.runFor(dice.millis(500, 5000));
    }
  }

  private void emptyTwoRacks(Region region) {
    if (region.lacksARack()) {
      story.tell("fault_two_racks_emptied", "two racks of " + region + " lose their stores");
      ledger.shaken(region.name());
      region.emptyStoresOfTwoRacks();
    }
  }

  private void destroyTwoRacks(Region region) {
    if (region.lacksARack() || region.isWhole()) {
      story.tell("fault_two_racks_destroyed", "two racks of " + region + " are destroyed");
      ledger.shaken(region.name());
      region.destroyTwoRacks();
    }
  }

  private void emptyAllRacks(Region region) {
    if (region.damage() == Region.Damage.NONE) {
      story.tell("fault_all_racks_emptied", "all racks of " + region + " lose their stores");
      ledger.destroyed(region.name(), 0);
      region.emptyAllStores();
    }
  }

  /** The verdicts that follow a word may have to do without a cluster that is cut off. */
  private void speak(Region region) {
    world.pollWithin(OPENING, () -> !theatre.runbook().isSettling(region));
    if (!theatre.runbook().isNeeded(region)) {
      return;
    }
    Runnable endOfCut = dice.oneIn(3) ? () -> {} : cutOffAnother(region);
    if (!theatre.runbook().attend(region)) {
      endOfCut.run();
      world.runFor(REPORTING);
      theatre.runbook().attend(region);
    }
    theatre.travellers().send(dice.between(0, 20), region.name());
    // Verdicts may not begin until the standing of a silent cluster has been outwaited.
    world.runFor(dice.oneIn(2) ? dice.millis(30_000, 45_000) : dice.millis(1000, 10_000));
    endOfCut.run();
  }

  private Runnable cutOffAnother(Region region) {
    Region other = dice.oneIn(4) ? dice.pick(theatre.joined()) : theatre.newcomer();
    if (other.equals(region) || other.isDark()) {
      return () -> {};
    }
    story.tell("fault_cut_during_verdicts", other + " is cut off for a while");
    other.cutOff();
    return () -> endOutage(other);
  }

  /** As an operator might, who wants a cluster to stand in for the one that has failed. */
  private void addASpare(Region failed) {
    world.pollWithin(OPENING, () -> !theatre.runbook().isSettling(failed));
    theatre.addASpare(OPENING);
  }

  private void darken(Region region) {
    if (!region.isDark()) {
      story.tell("fault_outage", region + " goes dark");
      region.darken();
    }
  }

  private void endOutage(Region region) {
    if (region.isDark()) {
      story.tell("outage_ended", region + " is back");
      region.endOutage();
    }
  }

  private void retire(Region region) {
    if (theatre.joined().contains(region)) {
      var retire = new ConfigChange.Retire(List.of(region.name()), true, theatre.anyHeir(region));
      theatre.change("retire " + region, retire, OPENING);
    }
  }

  private void abandon(Region region) {
    if (region.isDark() && !theatre.joined().contains(region)) {
      ledger.askedToAbandon(region.name());
      theatre.change("abandon " + region, new ConfigChange.Abandon(region.name()), OPENING);
      // It may have saved until the word was taken.
      ledger.askedToAbandon(region.name());
    }
  }

  private void add(double place, Region region, Runnable act) {
    add(place, Kind.OTHER, region, act);
  }

  private void add(double place, Kind kind, Region region, Runnable act) {
    steps.add(new Step(place, kind, region, act));
  }

  private double between(double least, double most) {
    return new Span(least, most).draw(dice);
  }
}
