package io.tenure.core.backup;

import io.tenure.protocol.Ids;

/** The rule by which a mark of erasure keeps a saved object out of a restore. */
public final class Marks {
  private Marks() {}

  /**
   * An object that another group has made under an erased name lacks the mark too, so an operator
   * may have names revived.
   *
   * @param erasedMs when this group last erased the id; zero if never
   * @param savedMark the mark that the object had when it was saved
   * @param revivesThroughMs a name's erasure up to then does not count
   */
  public static boolean keepsOut(long erasedMs, String id, long savedMark, long revivesThroughMs) {
    return erasedMs > savedMark && (erasedMs > revivesThroughMs || Ids.isMintedAnywhere(id));
  }
}
