package io.tenure.host.api.config;

import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.wire.ObjectClass;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One class, under its name, in a file or a request.
 *
 * @param replicas three unless given
 * @param standbys for a cluster, the standbys to use in place of the nearest
 * @param history whether its changes are kept for an archiver
 */
public record ClassEntry(
    @Nullable Integer replicas,
    Survive survive,
    @Nullable List<String> rules,
    @Nullable Map<String, List<String>> standbys,
    @Nullable Boolean history) {
  private static final int USUAL_REPLICAS = 3;

  /** The largest loss that the class's objects outlive. */
  public enum Survive {
    RACK,
    CLUSTER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static List<ClassSpec> specs(Map<String, ClassEntry> entries) {
    return entries.entrySet().stream().map(each -> each.getValue().named(each.getKey())).toList();
  }

  public ClassSpec named(String name) {
    return new ClassSpec(
        name,
        Objects.requireNonNullElse(replicas, USUAL_REPLICAS),
        survive == Survive.CLUSTER,
        Objects.requireNonNullElse(rules, List.of()),
        Objects.requireNonNullElse(standbys, Map.of()),
        Objects.requireNonNullElse(history, false));
  }

  static ClassEntry of(ObjectClass type) {
    var standbys = new LinkedHashMap<String, List<String>>();
    type.getStandbysList().forEach(each -> standbys.put(each.getHolder(), each.getStandbysList()));
    return new ClassEntry(
        type.getReplicas(),
        type.getSurvivesCluster() ? Survive.CLUSTER : Survive.RACK,
        type.getRulesList(),
        standbys.isEmpty() ? null : standbys,
        type.getHistory() ? true : null);
  }
}
