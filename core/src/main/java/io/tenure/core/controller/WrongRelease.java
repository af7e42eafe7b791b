package io.tenure.core.controller;

/** Stops a host whose release does not fit its cluster's. It is no bug, and names the way out. */
public final class WrongRelease extends RuntimeException {
  WrongRelease(String why) {
    super("This host cannot go on: " + why, null, false, false);
  }
}
