package io.tenure.core.rpc;

/** The result of work that has nothing to return. */
public enum Done {
  DONE
}
