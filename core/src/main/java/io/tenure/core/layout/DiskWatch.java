package io.tenure.core.layout;

import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.SurveyedHost;
import io.tenure.placement.Rule;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells whether a host's disk reading calls for a new plan. It weighs that host alone, as every
 * host that is near a bound sends a reading each second.
 */
final class DiskWatch {
  private final Tables tables;
  private final Map<String, List<Object>> planned = new HashMap<>();

  DiskWatch(Tables tables) {
    this.tables = tables;
  }

  void plannedBy(HostSurvey survey) {
    planned.clear();
    survey.getHostsList().forEach(host -> planned.put(host.getName(), verdicts(host)));
  }

  boolean hasChanged(SurveyedHost host) {
    return !verdicts(host).equals(planned.get(host.getName()));
  }

  /** All that a reading decides. Free space changes all the time; this seldom does. */
  private List<Object> verdicts(SurveyedHost host) {
    var verdicts = new ArrayList<Object>();
    verdicts.add(host.hasDisk());
    verdicts.add(host.getHeapBytes());
    verdicts.add(
        host.getDisk().toBuilder().clearFreeBytes().clearCapacityBytes().clearWary().build());
    Site site = Terrain.withDisk(Site.of(host.getName(), Map.of()), host);
    for (Tables.Table table : tables.all()) {
      for (Rule rule : table.policy().rules()) {
        if (rule.tag().equals(Site.FREEDISK)) {
          Terrain.MARGINS.forEach(margin -> verdicts.add(rule.group(site.withHeadroom(margin))));
        }
      }
    }
    return verdicts;
  }
}
