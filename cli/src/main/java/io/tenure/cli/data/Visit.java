package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.record.Epochs;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** An operator's hold on one object: an ordinary take, in a session of its own. */
public final class Visit implements AutoCloseable {
  static final String LABEL = "operator " + System.getProperty("user.name");
  private static final int TAKE_MS = 60_000;

  private final HostClient host;
  private final ObjectName object;
  private final String session;
  private final int apiLevel;
  private final ScheduledExecutorService renewer = Executors.newSingleThreadScheduledExecutor();
  private volatile String position;
  private Granted grant = new Granted("0", 0);

  private record Opened(String session, int ttlMs, int apiLevel, String position) {}

  private record Renewed(String position) {}

  private record Tombstone(String epoch, long erasedAt) {}

  private record Granted(String epoch, long version) {}

  public Visit(HostClient host, ObjectName object) {
    this.host = host;
    this.object = object;
    Opened opened = Backoff.retrying(() -> open(host));
    session = opened.session();
    apiLevel = opened.apiLevel();
    position = opened.position();
    long everyMs = Math.max(100, opened.ttlMs() / 5);
    var _ = renewer.scheduleAtFixedRate(this::renew, everyMs, everyMs, TimeUnit.MILLISECONDS);
  }

  /** A host without TLS may want its group named. Like every command, this means the host's own. */
  private static Opened open(HostClient host) {
    try {
      return host.post("/v1/sessions", Map.of("label", LABEL), Opened.class);
    } catch (CommandFailure refused) {
      String group = refused.code() == ErrorCode.INVALID ? host.group() : null;
      if (group == null) {
        throw refused;
      }
      return host.post("/v1/sessions", Map.of("label", LABEL, "group", group), Opened.class);
    }
  }

  /** Its owner is asked to save and let go. Gives the version that it then has. */
  long take(boolean create) {
    var claim =
        Map.of(
            "session",
            session,
            "request",
            1,
            "create",
            create,
            "acceptLoss",
            create,
            "ifOwned",
            "take",
            "waitMs",
            TAKE_MS);
    grant = Backoff.retrying(() -> host.post(object.path() + "/activate", claim, Granted.class));
    return grant.version();
  }

  void write(byte[] state) {
    call("write", Map.of("version", grant.version() + 1, "state", state));
  }

  void delete(boolean withLetters) {
    call("delete", withLetters ? Map.of("discard", true) : Map.of());
  }

  /** A generation and a {@linkplain Erased#markIn mark} that no object of a name has passed. */
  public record Reach(long generation, long mark) {}

  public Reach erase() {
    if (apiLevel < Requests.LEVEL_OF_0_5) {
      throw CommandFailure.refused(
          "erasing needs release 0.5.0 on every host; finish the upgrade, or use the tenure command of 0.4.1");
    }
    try {
      Tombstone left =
          Backoff.retrying(
              () -> {
                var erasure = Map.of("session", session, "request", 1, "position", position);
                return host.post(object.path() + "/erase", erasure, Tombstone.class);
              });
      // Only the name's next object has the tombstone's own mark.
      return new Reach(Epochs.generationOf(Long.parseLong(left.epoch())), left.erasedAt() - 1);
    } catch (CommandFailure failure) {
      if (failure.code() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      // A minted id, which is never made again.
      return new Reach(Epochs.generationOf(Long.MAX_VALUE), 0);
    }
  }

  @Override
  public void close() {
    renewer.shutdownNow();
    try {
      host.delete("/v1/sessions/" + session, Map.class);
    } catch (CommandFailure unheard) {
      // The session runs out, and frees the object then.
    }
  }

  private void call(String verb, Map<String, Object> keys) {
    var body = new HashMap<>(keys);
    body.putAll(Map.of("session", session, "epoch", grant.epoch()));
    var tries = new AtomicInteger();
    try {
      Backoff.retrying(
          () -> {
            tries.incrementAndGet();
            return host.post(object.path() + "/" + verb, body, Map.class);
          });
    } catch (CommandFailure failure) {
      throw tries.get() == 1
          ? failure
          : failure.reworded(
              failure.getMessage()
                  + ". An earlier try may have taken effect; see `tenure object show`");
    }
  }

  private void renew() {
    try {
      position =
          host.post("/v1/sessions/" + session + "/renew", Map.of(), Renewed.class).position();
    } catch (CommandFailure unheard) {
      // The next call says so if the session has ended.
    }
  }
}
