package io.tenure.sim.run;

import io.tenure.sim.group.SimGroup;
import java.util.ArrayList;
import java.util.List;

/** What faults and operators have done in a run of {@link Recoveries}, to show beside a failure. */
final class Story {
  private final SimGroup group;
  private final List<String> lines = new ArrayList<>();
  private String lastRefused = "";

  Story(SimGroup group) {
    this.group = group;
  }

  void tell(String probe, String what) {
    group.world().count(probe);
    lastRefused = "";
    add(what);
  }

  /** Only the first of several tries in a row is told. */
  void refused(String command, String reason) {
    group.world().count("operator_refused");
    String gist = reason.replaceAll("\\d+", "");
    if (!gist.equals(lastRefused)) {
      add("(" + command + " is refused: " + reason + ")");
    }
    lastRefused = gist;
  }

  private void add(String what) {
    group.world().trace().note(what);
    long version = group.configurations().latest().getVersion();
    lines.add(
        "%5d ms, version %d: %s".formatted(group.world().nowNanos() / 1_000_000, version, what));
  }

  @Override
  public String toString() {
    return String.join("\n", lines);
  }
}
