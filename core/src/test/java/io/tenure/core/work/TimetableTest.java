package io.tenure.core.work;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimetableTest {
  private static final long GIGABYTE = 1_000_000_000;

  private long nowNanos = -5;
  private boolean hasClients = true;
  private final Timetable timetable = new Timetable(() -> nowNanos, () -> hasClients);

  @Test
  void aLargeHandoverTakesMostOfTheOwnersMinute() {
    timetable.add(GIGABYTE, 0.05);

    assertThat(secondsToSend(GIGABYTE)).isBetween(45.0, 55.0);
  }

  @Test
  void aSmallOneTakesAsLongHoweverManyHostsShareIt() {
    timetable.add(GIGABYTE / 10, 1);
    double alone = secondsToSend(GIGABYTE / 10);
    nowNanos += 100_000_000_000L;
    timetable.add(GIGABYTE / 200, 0.05);

    assertThat(alone).isLessThan(20);
    assertThat(secondsToSend(GIGABYTE / 200)).isBetween(alone - 1, alone + 1);
  }

  @Test
  void aSecondDoesNotSlowTheFirst() {
    timetable.add(GIGABYTE, 1);
    timetable.add(GIGABYTE, 1);

    assertThat(secondsToSend(2 * GIGABYTE)).isLessThan(55);
  }

  @Test
  void onlyClientsAtEitherEndHoldItBack() {
    hasClients = false;
    timetable.add(GIGABYTE, 1);
    assertThat(secondsToSend(GIGABYTE / 2)).isZero();

    timetable.noteClientsAfar();

    assertThat(secondsToSend(GIGABYTE / 100)).isPositive();
  }

  @Test
  void aStallIsNotMadeUpForUntilTheWorkIsOverdue() {
    timetable.add(GIGABYTE, 1);
    nowNanos += 60_000_000_000L;

    assertThat(secondsToSend(GIGABYTE / 10)).isGreaterThan(4);
    assertThat(secondsToSend(GIGABYTE)).isLessThan(6);
  }

  private double secondsToSend(long bytes) {
    long began = nowNanos;
    for (long left = bytes; left > 0; ) {
      int step = timetable.stepBytes();
      left -= step;
      nowNanos += timetable.restAfter(step);
    }
    return (nowNanos - began) / 1e9;
  }
}
