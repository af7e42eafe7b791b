package io.tenure.cli.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tenure.cli.file.Size;
import io.tenure.host.lab.LabConditions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The options of {@link HostCommand} as a file, and two sections that have no option. */
public record HostFile(
    // A lab writes this file, and may then start a release that lacks the key.
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String group,
    @Nullable String cluster,
    @Nullable String name,
    @Nullable String data,
    @Nullable String listen,
    @Nullable String advertise,
    @Nullable String http,
    @Nullable List<String> join,
    @Nullable Map<String, String> tags,
    @Nullable Size quota,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer loops,
    @Nullable String tls,
    boolean insecure,
    @Nullable SettingsFile settings,
    @Nullable LabConditions lab) {

  static final HostFile EMPTY =
      new HostFile(
          null, null, null, null, null, null, null, null, null, null, null, null, false, null,
          null);

  /** The same host, in other conditions. */
  public HostFile withLab(LabConditions conditions) {
    return new HostFile(
        group,
        cluster,
        name,
        data,
        listen,
        advertise,
        http,
        join,
        tags,
        quota,
        loops,
        tls,
        insecure,
        settings,
        conditions);
  }
}
