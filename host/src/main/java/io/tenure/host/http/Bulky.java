package io.tenure.host.http;

/**
 * An answer that may be large and shares nothing that the core will change, so that it can be
 * turned into JSON on another thread.
 */
public interface Bulky {
  /** About how much memory it holds. */
  int bytes();
}
