package io.tenure.sim.group;

/** The simulated group did something that it promises never to do. */
public final class BrokenInvariant extends AssertionError {
  private final String name;

  public BrokenInvariant(String name, String evidence) {
    super(name + ": " + evidence);
    this.name = name;
  }

  public String name() {
    return name;
  }
}
