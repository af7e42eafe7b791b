package io.tenure.host.api.config;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The bodies of the requests that change the configuration. */
public final class ChangeBodies {
  private ChangeBodies() {}

  /** What they all have. */
  public interface Body {
    /** The version that the operator started from; null for the latest. */
    @Nullable Long after();

    @Nullable String comment();

    boolean dryRun();

    /** True to make the change even if it stops saves that work now. */
    default @Nullable Boolean force() {
      return null;
    }
  }

  /**
   * {@code POST /v1/config}.
   *
   * @param classes only with the first configuration
   */
  public record Inject(
      List<String> clusters,
      Long after,
      @Nullable String comment,
      boolean strand,
      @Nullable String heir,
      @Nullable Map<String, ClassEntry> classes,
      @Nullable Boolean force,
      boolean dryRun)
      implements Body {}

  /** {@code POST /v1/config/add}. */
  public record Add(
      List<String> clusters,
      @Nullable Long after,
      @Nullable String comment,
      @Nullable Boolean force,
      boolean dryRun)
      implements Body {}

  /** {@code POST /v1/config/retire}. */
  public record Retire(
      List<String> clusters,
      @Nullable Long after,
      @Nullable String comment,
      boolean strand,
      @Nullable String heir,
      @Nullable Boolean force,
      boolean dryRun)
      implements Body {}

  /**
   * {@code POST /v1/config/give-up}.
   *
   * @param force true to go on even if the shards may yet be brought back
   */
  public record GiveUp(
      String cluster,
      @Nullable Long after,
      @Nullable String comment,
      @Nullable Boolean force,
      boolean dryRun)
      implements Body {}

  /** {@code POST /v1/config/abandon}. */
  public record Abandon(
      String cluster, @Nullable Long after, @Nullable String comment, boolean dryRun)
      implements Body {}
}
