package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.backup.Restores;
import io.tenure.host.api.BackupRoutes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Tells the directory again of the erasures that an archive lists. Older copies are kept only if
 * the directory knows of no erasure since, and its own disks may have been put back with them.
 */
public final class ErasureReminder {
  private static final int AT_ONCE = 256;

  private ErasureReminder() {}

  public static void send(HostClient host, String place, Consumer<String> progress) {
    Erased list = ErasureOptions.read(place);
    if (!list.group().equals(host.group())) {
      throw CommandFailure.badInput(
          "the archive is of group %s, and the host of %s; name another, by --archive or TENURE_ARCHIVE"
              .formatted(list.group(), host.group()));
    }
    List<Restores.Erasure> named;
    try {
      named = list.named();
    } catch (IOException unread) {
      throw ErasureOptions.unread(place, unread);
    }
    named.stream()
        .gather(Gatherers.windowFixed(AT_ONCE))
        .map(BackupRoutes.Reminder::new)
        .forEach(
            some ->
                Pending.await(progress, () -> host.post("/v1/restore/erased", some, Map.class)));
    progress.accept(
        "The directory knows of the archive's %d erasures. Repeat any that a game or a release before 0.5.1 has made since the older copies"
            .formatted(named.size()));
  }
}
