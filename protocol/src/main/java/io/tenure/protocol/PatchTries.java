package io.tenure.protocol;

/** Finding two states unlike takes time. So after a few tries in vain, few saves are tried. */
public final class PatchTries {
  private static final int TRIES_IN_VAIN = 4;
  private static final int RARELY = 16;

  private int savesSincePatch;

  /** For each save of a state that is large enough. */
  public boolean isWorthOne() {
    return ++savesSincePatch <= TRIES_IN_VAIN || savesSincePatch % RARELY == 0;
  }

  public void tried(boolean patched) {
    savesSincePatch = patched ? 0 : Math.min(savesSincePatch, RARELY);
  }
}
