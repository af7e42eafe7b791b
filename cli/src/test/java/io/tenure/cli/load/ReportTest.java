package io.tenure.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  @Test
  void aFileOfFormat1CountsEachWaitOnce(@TempDir Path place) throws IOException {
    Tally tally = Tally.empty();
    tally.second(5).local.record(1_000_000);
    tally.second(5).otherFree.record(1_000_000);
    tally.second(5).otherFree.record(90_000_000);
    Results results = Results.empty();
    results.add("use", tally);
    Path file = place.resolve("saved.json");
    results.write(file);
    Files.writeString(
        file,
        Files.readString(file)
            .replace("otherFree", "free")
            .replaceFirst("\"format\"\\W+2", "\"format\":1"));

    Tally read = Tally.empty();
    Results.read(file).clusters().values().forEach(read::add);
    assertThat(read.second(5).local.count()).isOne();
    assertThat(read.second(5).otherFree.count()).isOne();
    assertThat(read.second(5).otherFree.percentileMs(1)).isBetween(89.0, 91.0);
  }

  @Test
  void savedResultsAddUpAndShowTheWorstFiveSeconds(@TempDir Path folder) throws IOException {
    Results sum = Results.empty();
    for (int process = 0; process < 2; process++) {
      Tally tally = Tally.empty();
      for (long second = 100; second < 160; second++) {
        for (int call = 0; call < 100; call++) {
          long nanos = process == 1 && second == 130 && call < 20 ? 80_000_000 : 1_000_000;
          tally.of(Measure.LOCAL).record(nanos);
          tally.second(second).local.record(nanos);
          tally.second(second).granted++;
        }
      }
      Results results = Results.empty();
      results.add("use", tally);
      results.write(folder.resolve("saved"));
      Results.read(folder.resolve("saved")).clusters().forEach(sum::add);
    }
    Report.Summary total = Report.of(sum).total();
    assertThat(total.grantedPerSecond()).isEqualTo(200);
    assertThat(total.p99Ms(Measure.LOCAL)).isCloseTo(1, within(0.01));
    assertThat(total.worst5s().localP99Ms()).isCloseTo(80, within(0.8));
    assertThat(total.worst5s().fromEpochSecond()).isEqualTo(126);
  }

  @Test
  void protectedAndStrandedActivationsAreCountedApartFromLocalOnes() {
    var meter = new Meter();
    long start = System.nanoTime();
    meter.measure(new Meter.Timing(start, start + 10, 100));
    meter.done(Measure.of(Grant.getDefaultInstance()), start);
    meter.refused(Measure.LOCAL, start, Failure.newBuilder().setCode(ErrorCode.STRANDED).build());
    meter.refused(
        Measure.of(Grant.newBuilder().setNeedsStanding(true).build()),
        start,
        Failure.newBuilder().setCode(ErrorCode.UNAVAILABLE).build());
    Results results = Results.empty();
    results.add("use", meter.tally());

    Report.Point second = Report.of(results).series().getFirst();

    assertThat(List.of(second.granted(), second.refused(), second.stranded())).containsOnly(1L);
    assertThat(second.localP99Next5sMs()).isLessThan(60_000);
    assertThat(second.protectedP99Next5sMs()).isGreaterThanOrEqualTo(60_000);
    assertThat(second.offeredP99Next5sMs()).isGreaterThanOrEqualTo(60_000);
    assertThat(Report.of(results).total().waits().get("offered").count()).isEqualTo(2);
  }

  @Test
  void aRefusalCountsAsLateAndOnlyInsideTheWindow() {
    var meter = new Meter();
    long start = System.nanoTime();
    meter.measure(new Meter.Timing(start, start + 10, 100));
    var busy = Failure.newBuilder().setCode(ErrorCode.OVERLOADED).build();
    meter.refused(Measure.LOCAL, start - 1, busy);
    meter.refused(Measure.LOCAL, start, busy);
    assertThat(meter.tally().of(Measure.LOCAL).percentileMs(50)).isGreaterThanOrEqualTo(60_000);
    assertThat(meter.tally().incidents()).containsEntry("local OVERLOADED", 1L);
  }
}
