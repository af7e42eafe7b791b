package io.tenure.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/** The arithmetic on object and session ids that clients and hosts must agree on. */
public final class Ids {
  /** Why an id that fails {@link #isUnicode} is refused. */
  public static final String NOT_UNICODE =
      "an object's id must be whole Unicode text, and this one has half of a surrogate pair";

  private static final int POSITION_BITS = 40;
  private static final String GROUP_TAG = "[0-9a-z]{1,7}";
  private static final Pattern MINTED =
      Pattern.compile("~(" + GROUP_TAG + ")-([1-9][0-9]{0,18})-(0|[1-9][0-9]{0,19})");

  /** The activation that a minted id derives from. */
  public record Minted(long session, long request) {}

  private Ids() {}

  /**
   * False if the id has half of a surrogate pair, as a name cut short in an emoji does. UTF-8 and
   * protobuf turn that into a question mark without a word, which would name another object.
   */
  public static boolean isUnicode(String id) {
    for (int at = 0; at < id.length(); ) {
      int point = id.codePointAt(at);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        return false;
      }
      at += Character.charCount(point);
    }
    return true;
  }

  /** The 32-bit hash, unsigned, that picks an object's shard. */
  public static long hash(String id) {
    var crc = new CRC32();
    crc.update(id.getBytes(StandardCharsets.UTF_8));
    return crc.getValue();
  }

  public static int shard(long hash, int shards) {
    return (int) ((hash * shards) >>> 32);
  }

  /** A session's id names its seat, so that no other cluster or joining mistakes it for its own. */
  public static long session(int seat, long logPosition) {
    return (long) seat << POSITION_BITS | logPosition;
  }

  /**
   * Where a new cluster's log begins. That is as random as its id, so that it does not deal out the
   * session ids of another group, or of one that it replaces. Half of all positions are left for
   * its life.
   */
  public static long firstPosition(long clusterId) {
    long quarter = 1L << (POSITION_BITS - 2);
    return quarter + Math.floorMod(clusterId, quarter);
  }

  public static int seatOf(long session) {
    return (int) (session >>> POSITION_BITS);
  }

  public static long positionOf(long session) {
    return session & ((1L << POSITION_BITS) - 1);
  }

  /** How every id that a session mints begins. It names the group, so backups restore elsewhere. */
  public static String mintPrefix(long group, long session) {
    return "~" + groupTag(group) + "-" + session + "-";
  }

  /** The {@link #groupTag} in a {@link #mintPrefix}. */
  public static String groupTagOf(String mintPrefix) {
    return mintPrefix.replaceAll("^~|-.*", "");
  }

  public static String mint(String mintPrefix, long request) {
    return mintPrefix + Long.toUnsignedString(request);
  }

  /** Empty for an id that a user chose, or that another group minted. */
  public static Optional<Minted> minted(long group, String id) {
    if (!id.startsWith("~")) {
      return Optional.empty();
    }
    Matcher parts = MINTED.matcher(id);
    try {
      return parts.matches() && parts.group(1).equals(groupTag(group))
          ? Optional.of(
              new Minted(Long.parseLong(parts.group(2)), Long.parseUnsignedLong(parts.group(3))))
          : Optional.empty();
    } catch (NumberFormatException pastSixtyFourBits) {
      return Optional.empty();
    }
  }

  /** Whether the id has the form of those that groups mint. */
  public static boolean isMintedAnywhere(String id) {
    return MINTED.matcher(id).matches();
  }

  /** Throws, in words for whoever typed it, unless this has the form of a {@link #groupTag}. */
  public static void checkGroupTag(String tag) {
    if (!tag.matches(GROUP_TAG)) {
      throw new IllegalArgumentException(
          "'%s' is not a group's id, which is up to 7 digits and small letters; `tenure status` shows it"
              .formatted(tag));
    }
  }

  /** The group's id, as clients and operators know it. */
  public static String groupTag(long group) {
    return Integer.toUnsignedString((int) group, Character.MAX_RADIX);
  }
}
