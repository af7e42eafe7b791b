package io.tenure.placement;

import io.tenure.placement.Quantity.Kind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A host as the rules see it.
 *
 * @param tags the operator's tags, with {@code cluster} and {@code ip} where they are known
 * @param freeBytes NaN if unknown, which rules treat as a missing tag
 * @param freePercent likewise
 * @param shards the replicas that it holds, of every class
 */
public record Site(
    String name, Map<String, String> tags, double freeBytes, double freePercent, int shards) {
  public static final String CLUSTER = "cluster";
  public static final String HOST = "host";
  public static final String IP = "ip";
  public static final String FREEDISK = "freedisk";
  public static final String SHARDS = "shards";

  /** The tags that every running host has without being given them. */
  public static final List<String> BUILT_IN = List.of(CLUSTER, HOST, IP, FREEDISK, SHARDS);

  /** A host that holds nothing and whose disk is unknown. */
  public static Site of(String name, Map<String, String> tags) {
    return new Site(name, tags, Double.NaN, Double.NaN, 0);
  }

  /**
   * Refuses tags such as {@code rack=r1} beside {@code Rack=r2}, and a value with nothing in it.
   *
   * @throws IllegalArgumentException with a message fit for the operator
   */
  public static void requireOneValueEach(Map<String, String> tags) {
    var seen = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    tags.forEach(
        (tag, value) -> {
          String meaning = Meaning.of(value);
          if (meaning.isEmpty()) {
            throw new IllegalArgumentException("the tag " + tag + " needs a value");
          }
          if (!seen.computeIfAbsent(tag, _ -> meaning).equals(meaning)) {
            throw new IllegalArgumentException(
                "the tag " + tag + " is given twice with different values; capitals do not count");
          }
        });
  }

  public Site withDisk(long free, long capacity) {
    return new Site(name, tags, (double) free, 100.0 * free / Math.max(1, capacity), shards);
  }

  public Site withShards(int count) {
    return new Site(name, tags, freeBytes, freePercent, count);
  }

  /** The same host as it must look to clear a {@code freedisk} bound by this fraction. */
  public Site withHeadroom(double headroom) {
    double factor = 1 / (1 + headroom);
    return new Site(name, tags, freeBytes * factor, freePercent * factor, shards);
  }

  /** A tag's value as it was written, built-in ones included; null if the host lacks it. */
  public @Nullable String tag(String tag) {
    return switch (tag) {
      case HOST -> name;
      case SHARDS -> Integer.toString(shards);
      case FREEDISK -> freeText();
      default -> given(tag);
    };
  }

  /** A tag's value in a form that is equal for all its spellings; null if the host lacks it. */
  public @Nullable String meaning(String tag) {
    String value = tag(tag);
    // Hosts named h1 and H1 are two machines.
    return value == null || tag.equals(HOST) ? value : Meaning.of(value);
  }

  /** Whether the tag has this one value, however either is spelled. */
  public boolean has(String tag, String value) {
    return (tag.equals(HOST) ? value : Meaning.of(value)).equals(meaning(tag));
  }

  private @Nullable String given(String tag) {
    String exact = tags.get(tag);
    if (exact != null) {
      return exact;
    }
    for (Map.Entry<String, String> other : tags.entrySet()) {
      if (other.getKey().equalsIgnoreCase(tag)) {
        return other.getValue();
      }
    }
    return null;
  }

  /** NaN unless the tag is a number of that kind. */
  double number(String tag, Kind kind) {
    if (tag.equals(FREEDISK)) {
      return kind == Kind.PERCENT ? freePercent : freeBytes;
    }
    if (tag.equals(SHARDS)) {
      return shards;
    }
    String text = tag(tag);
    Quantity quantity = text == null ? null : Quantity.parse(Meaning.tidy(text));
    return quantity != null && quantity.kind() == kind ? quantity.amount() : Double.NaN;
  }

  private @Nullable String freeText() {
    String percent = Double.isNaN(freePercent) ? null : Quantity.brief(freePercent) + "%";
    if (Double.isNaN(freeBytes)) {
      return percent;
    }
    return Quantity.size(freeBytes) + (percent == null ? "" : " (" + percent + ")");
  }
}
