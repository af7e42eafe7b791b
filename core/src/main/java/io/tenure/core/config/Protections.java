package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.wire.ObjectClass;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Which classes have {@code survive: cluster}, and whether their owners know. A class may gain that
 * while its objects are held, and owners hear of it only as they renew. The controller's log is the
 * clock for that: whoever gives a lease has all of it, but may lack what gossip has brought here.
 */
final class Protections {
  private final Parts parts;
  private final VersionAcceptor acceptor;

  private final Map<Integer, Long> knownFromNanos = new HashMap<>();

  Protections(Parts parts, VersionAcceptor acceptor) {
    this.parts = parts;
    this.acceptor = acceptor;
    acceptor.onChange(
        () ->
            protectedAmong(acceptor.configuration().getClassesList())
                .forEach(
                    type ->
                        knownFromNanos.putIfAbsent(
                            type.getTable(),
                            parts.nowNanos()
                                + Settings.outwaitNanos(parts.settings().sessionTtl()))));
  }

  List<ObjectClass> classes() {
    var logged = acceptor.configuration();
    var held = parts.held().get();
    return protectedAmong(
            (logged.getVersion() > held.getVersion() ? logged : held).getClassesList())
        .toList();
  }

  /** By table: from when every lease that still runs lists the class as needing standing. */
  Map<Integer, Long> knownFromNanos() {
    return Map.copyOf(knownFromNanos);
  }

  private static Stream<ObjectClass> protectedAmong(List<ObjectClass> classes) {
    return classes.stream().filter(ObjectClass::getSurvivesCluster);
  }
}
