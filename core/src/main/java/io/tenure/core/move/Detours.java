package io.tenure.core.move;

import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the way round a seat that cannot be reached. The object may have left that seat unknown to
 * the directory, and only a {@link Survey} of the other seats can tell.
 *
 * <p>A dark cluster blocks thousands of claims a second, so surveys are rationed. One that has to
 * wait stands in line, and its claim is refused as {@code UNAVAILABLE}, which clients repeat. The
 * survey runs in its turn whether or not the claim is back, and the repeat finds its result. Once
 * the dark cluster is retired, {@link Vouching} spares most claims a survey.
 */
public final class Detours {
  /** For how long a survey that found no way round is believed. */
  private static final long FRESH_NANOS = Duration.ofSeconds(5).toNanos();

  /** For how long a way round waits for a claimant that is slow to repeat. */
  private static final long KEPT_NANOS = Duration.ofMinutes(5).toNanos();

  /**
   * The line also moves on a host that serves nothing else, by one cluster request in so much time.
   */
  private static final long IDLE_EARNING_NANOS = Duration.ofMillis(5).toNanos();

  private static final int MAX_NAMES = 50_000;
  private static final int TURNS_AT_ONCE = 64;

  private final Ports ports;
  private final Survey survey;
  private final Vouching vouching;
  private final Allowance allowance = new Allowance();

  /** The surveys that were put off, the earliest first. */
  private final LinkedHashMap<Name, Block> line = new LinkedHashMap<>();

  private final Map<Name, Async<Finding>> underWay = new HashMap<>();
  private final LinkedHashMap<Name, Finding> findings = new LinkedHashMap<>();
  private final Coalesced idleTurn;

  /** A restore starts minted ids afresh, so what was found in one era is of no use in the next. */
  private record Name(int table, String id, int era) {}

  /** Where a search stopped, and whether that seat said {@code STRANDED}. */
  private record Block(Lead lead, boolean stranded) {}

  /**
   * What a survey found.
   *
   * @param best the latest lead of all, which is the block's own if there is no way round
   * @param doubt why some seat that might have the object did not answer; null if all did
   */
  private record Finding(Block block, Lead best, @Nullable Refusal doubt, long atNanos) {}

  public Detours(Ports ports, Survey survey, Vouching vouching) {
    this.vouching = vouching;
    this.ports = ports;
    this.survey = survey;
    idleTurn = new Coalesced(ports.scheduler(), IDLE_EARNING_NANOS, this::keepMoving);
  }

  /** Called for each activation that this host serves. */
  void earn() {
    allowance.earn();
    for (int turns = 0; turns < TURNS_AT_ONCE && !line.isEmpty() && mayAsk(); turns++) {
      Map.Entry<Name, Block> first = line.pollFirstEntry();
      ask(first.getKey(), first.getValue());
    }
  }

  /** Where a repeated claim can take up its search, sparing the directory; null if nowhere. */
  @Nullable Lead resumeAt(int table, String id, EraFence fence) {
    var name = new Name(table, id, fence.era());
    Finding finding = findings.get(name);
    if (finding != null && isFresh(finding)) {
      return finding.best();
    }
    Block waiting = line.get(name);
    return waiting == null ? null : waiting.lead();
  }

  /** A later lead than the one that was refused, or else the true reason why there is none. */
  Async<Lead> around(int table, String id, EraFence fence, Lead blocked, Refusal refusal) {
    var name = new Name(table, id, fence.era());
    var block = new Block(blocked, refusal.code() == ErrorCode.STRANDED);
    Finding finding = findings.get(name);
    if (finding != null && settles(finding, block)) {
      return conclude(finding, block, refusal);
    }
    if (!block.stranded()) {
      return bySurvey(name, fence, block, refusal);
    }
    return vouching
        .latestLead(table, id)
        .handle(
            latest -> {
              line.remove(name);
              return latest.generation() > blocked.generation()
                  ? Async.of(latest)
                  : Async.refused(refusal);
            },
            _ -> bySurvey(name, fence, block, refusal));
  }

  private Async<Lead> bySurvey(Name name, EraFence fence, Block block, Refusal refusal) {
    Async<Finding> asked = underWay.get(name);
    if (asked != null) {
      return asked.then(found -> around(name.table(), name.id(), fence, block.lead(), refusal));
    }
    if (line.isEmpty() && mayAsk()) {
      return ask(name, block).then(found -> conclude(found, block, refusal));
    }
    ports.probe().count("survey_put_off");
    if (line.size() < MAX_NAMES) {
      line.put(name, block);
    }
    idleTurn.request();
    return Async.refused(
        block.stranded()
            ? Refusals.unavailable(
                "the object's last known home was retired while dark, and the other clusters have"
                    + " yet to be asked whether it had left in time")
            : refusal);
  }

  /** A way round lasts for its era. Only a survey made for the purpose proves a stranding. */
  private boolean settles(Finding finding, Block block) {
    return finding.best().generation() > block.lead().generation()
        || (isFresh(finding) && (finding.block().stranded() || !block.stranded()));
  }

  private static Async<Lead> conclude(Finding finding, Block block, Refusal refusal) {
    if (finding.best().generation() > block.lead().generation()) {
      return Async.of(finding.best());
    }
    return Async.refused(Survey.unlessInDoubt(refusal, finding.doubt()));
  }

  private boolean mayAsk() {
    return allowance.tryOverspend(survey.requests());
  }

  private Async<Finding> ask(Name name, Block block) {
    ports.probe().count("search_surveyed_seats");
    var result = new Async<Finding>();
    underWay.put(name, result);
    Async<Survey.Sightings> asked =
        survey.askOthers(name.table(), name.id(), block.lead().seat(), block.stranded());
    asked.always(() -> underWay.remove(name));
    asked
        .map(
            sightings -> {
              Lead best = block.lead().orLater(sightings.lead());
              return remember(name, new Finding(block, best, sightings.doubt(), nowNanos()));
            })
        .forwardTo(result);
    return result;
  }

  private Finding remember(Name name, Finding finding) {
    findings.putLast(name, finding);
    while (findings.size() > MAX_NAMES
        || nowNanos() - findings.firstEntry().getValue().atNanos() > KEPT_NANOS) {
      findings.pollFirstEntry();
    }
    return finding;
  }

  private void keepMoving() {
    earn();
    if (!line.isEmpty()) {
      idleTurn.request();
    }
  }

  private boolean isFresh(Finding finding) {
    return nowNanos() - finding.atNanos() <= FRESH_NANOS;
  }

  private long nowNanos() {
    return ports.scheduler().nowNanos();
  }
}
