package io.tenure.cli.host;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.tenure.cli.file.StrictFile;
import io.tenure.core.Settings;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The {@code settings} of a host's or a lab's file. Each is explained in {@link Settings}. */
public record SettingsFile(
    @Nullable Duration gossipInterval,
    @Nullable Duration sessionTtl,
    @Nullable Duration hostLease,
    @Nullable Duration standing,
    @Nullable Duration isolationLimit,
    @Nullable Boolean forwardOnReceipt,
    // A lab writes this file, and may then start a release that lacks the key.
    @JsonInclude(JsonInclude.Include.NON_NULL) @JsonAlias("cold_start")
        Settings.@Nullable ColdStart coldStart) {

  /** Settings that do not fit together are reported at their place in the file. */
  public static Settings resolve(@Nullable SettingsFile given, Path file) {
    try {
      return given == null ? Settings.DEFAULTS : given.over(Settings.DEFAULTS);
    } catch (IllegalArgumentException bad) {
      throw StrictFile.fault(file, "settings: " + bad.getMessage(), "settings");
    }
  }

  private Settings over(Settings defaults) {
    return new Settings(
        requireNonNullElse(gossipInterval, defaults.gossipInterval()),
        requireNonNullElse(sessionTtl, defaults.sessionTtl()),
        requireNonNullElse(hostLease, defaults.hostLease()),
        requireNonNullElse(standing, defaults.standing()),
        requireNonNullElse(isolationLimit, defaults.isolationLimit()),
        requireNonNullElse(forwardOnReceipt, defaults.forwardOnReceipt()),
        requireNonNullElse(coldStart, defaults.coldStart()));
  }
}
