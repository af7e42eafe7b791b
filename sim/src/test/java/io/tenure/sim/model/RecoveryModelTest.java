package io.tenure.sim.model;

import static io.tenure.sim.model.State.Invariant.NOT_OLDER;
import static io.tenure.sim.model.State.Invariant.ONE_OBJECT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dmodel.bounds='rack 422111'} tries wider {@link Bounds}, and needs 3 GiB of heap. */
class RecoveryModelTest {
  private static final Bounds ROOMY = Bounds.parse("rack 433300");
  private static final Bounds ONE_LOSS = Bounds.parse("rack 312100");

  static Stream<Bounds> bounds() {
    String asked = System.getProperty("model.bounds");
    return (asked == null
            ? Stream.of("rack 311200", "rack 312101", "cluster 311101")
            : Stream.of(asked))
        .map(Bounds::parse);
  }

  @ParameterizedTest
  @MethodSource("bounds")
  void bothLinesKeepOneObjectWithItsLatestState(Bounds bounds) {
    Search.Result result = Search.exhaust(Rule.BOTH_LINES, bounds);
    assertThat(result.broken()).isEmpty();
    assertThat(result.acts()).contains(Step.Act.INHERIT, Step.Act.PUT_BACK, Step.Act.KEEP_OLDER);
  }

  @Test
  void theRuleOfTheLastReleaseBreaksBothInvariants() {
    assertThat(Search.exhaust(Rule.RELEASE_0_5_0, ONE_LOSS).broken())
        .containsOnlyKeys(ONE_OBJECT, NOT_OLDER);
  }

  @Test
  void aWrongMarkCostsTheLatestStateButMakesNoSecondObject() {
    assertThat(Search.exhaust(Rule.SECOND_LINE, ONE_LOSS).broken()).containsOnlyKeys(NOT_OLDER);
  }

  @Test
  void anUpgradeFencesWhatTheLastReleasePassedOver() {
    Search.Result result = Search.exhaust(Rule.UPGRADE, ONE_LOSS);
    assertThat(result.broken()).isEmpty();
    assertThat(result.acts()).contains(Step.Act.UPGRADE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "move use>jpn, retire jpn>deu, other-change, gather use, inherit use without jpn, inherit jpn",
        "move use>jpn, retire jpn>deu, add aus, put-back use, keep-older use, inherit use without jpn, inherit jpn",
        "move use>jpn, put-back use, add aus, move jpn>aus, give-up jpn, keep-older use, inherit use without aus"
      })
  void aStoryThatGaveTwoOwnersOnRealHostsNowWaits(String story) {
    assertThat(play(Rule.RELEASE_0_5_0, story).map(end -> end.broken)).contains(ONE_OBJECT);
    assertThat(play(Rule.BOTH_LINES, story.replaceFirst(", inherit.*", ""))).isPresent();
    assertThat(play(Rule.BOTH_LINES, story)).isEmpty();
  }

  @Test
  void aRebuildDoesWithoutAClusterThatItsLogShowsToHaveLeftBefore() {
    State rebuilt = play(Rule.BOTH_LINES, "retire jpn>deu, rebuild use").orElseThrow();
    int jpnIsDark = 1 << 2;
    assertThat(new Hearing(rebuilt, 0, Shown.survey(rebuilt, jpnIsDark)).verdict())
        .hasValueSatisfying(kept -> assertThat(kept.isHeld()).isTrue());
  }

  /** Empty if the rule refuses one of the steps. */
  private static Optional<State> play(Rule rule, String story) {
    Optional<State> state = Optional.of(State.first(ROOMY, rule));
    for (String wanted : List.of(story.split(", "))) {
      state =
          state.flatMap(
              from ->
                  Step.from(from).stream()
                      .filter(step -> step.describe().equals(wanted))
                      .map(Step::next)
                      .findFirst());
    }
    return state;
  }
}
