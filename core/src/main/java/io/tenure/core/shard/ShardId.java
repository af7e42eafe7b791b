package io.tenure.core.shard;

/**
 * A hash range of one table.
 *
 * @param table a class's number, or {@link #DIRECTORY}
 */
public record ShardId(int table, int index) {
  public static final int DIRECTORY = 0;

  @Override
  public String toString() {
    return table + "." + index;
  }
}
