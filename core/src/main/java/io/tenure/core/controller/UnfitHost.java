package io.tenure.core.controller;

/**
 * Stops a host whose release or heap does not fit its cluster. It is no bug, and names the way out.
 */
public final class UnfitHost extends RuntimeException {
  public UnfitHost(String why) {
    super("This host cannot go on: " + why, null, false, false);
  }
}
