package io.tenure.core.gossip;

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

  public static boolean isDirectory(ListChainOrBuilder chain) {
    return chain.getTable() == DIRECTORY;
  }
}
