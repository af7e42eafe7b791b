package io.tenure.core.controller;

import io.tenure.core.port.Release;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.LeastRelease;
import java.util.ArrayList;
import java.util.List;

/**
 * The release that every host of the cluster has reached. It only rises, so that hosts may start to
 * use messages and formats that earlier releases cannot read.
 *
 * <p>The leader refuses an older host. An older voter has the log on its own disk and needs no
 * leader, which is why this is a state machine apart from the roster: 0.2.0 stops at a state
 * machine that it does not know.
 */
final class ReleaseFloor implements StateMachine<LeastRelease, LeastRelease, LeastRelease> {
  static final String NAME = "release";

  private final Release own;
  private final List<Runnable> listeners = new ArrayList<>();
  private Release floor = Release.V0_2;
  private Release announced = floor;

  ReleaseFloor(Release own) {
    this.own = own;
  }

  static LeastRelease raiseTo(Release release) {
    return LeastRelease.newBuilder().setNumber(release.number()).build();
  }

  static ControlCommand command(Release release) {
    return StateMachines.command(NAME, raiseTo(release).toBuilder());
  }

  Release get() {
    return floor;
  }

  String tooOld(Release release) {
    return "it runs %s, and its cluster has moved on to %s for good; start it with %s or later"
        .formatted(release, floor, floor);
  }

  void onRise(Runnable listener) {
    listeners.add(listener);
  }

  /** Listeners hear when every state machine has caught up with the entry or image. */
  void announce() {
    if (!announced.equals(floor)) {
      announced = floor;
      listeners.forEach(Runnable::run);
    }
  }

  @Override
  public LeastRelease apply(long position, LeastRelease command) {
    restore(command);
    return snapshot();
  }

  @Override
  public LeastRelease snapshot() {
    return raiseTo(floor);
  }

  @Override
  public void restore(LeastRelease snapshot) {
    floor = new Release(Math.max(floor.number(), snapshot.getNumber()));
    if (!own.atLeast(floor)) {
      throw new UnfitHost(tooOld(own));
    }
  }

  @Override
  public void recovered(long position) {}

  @Override
  public Release since() {
    return Release.V0_3;
  }
}
