package io.tenure.core.config.change;

import io.tenure.core.wire.ListChainOrBuilder;

/**
 * Names a chain of lists in the configuration.
 *
 * @param table a class's number, or {@link #DIRECTORY}
 * @param subject a seat, or a slot of the directory
 */
public record ChainId(int table, int subject) {
  public static final int DIRECTORY = 0;

  public static ChainId of(ListChainOrBuilder chain) {
    return new ChainId(chain.getTable(), chain.getSubject());
  }

  /** A record's own would give thousands of chains the same few values. */
  @Override
  public int hashCode() {
    return table * 1_000_003 + subject;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ChainId id && id.table == table && id.subject == subject;
  }

  public static boolean isDirectory(ListChainOrBuilder chain) {
    return chain.getTable() == DIRECTORY;
  }
}
