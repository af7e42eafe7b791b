package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Peek;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds an object whose directory entry may have been lost. Were the name taken for a new one, the
 * object would live twice. So the seats from before the loss are asked first: each keeps a record
 * of every name that has been there.
 */
public final class LostEntries implements Directory.Finder {
  private final ConfigView configView;
  private final Survey survey;

  public LostEntries(ConfigView configView, Survey survey) {
    this.configView = configView;
    this.survey = survey;
  }

  @Override
  public Async<Integer> find(int table, String id, long lostInVersion) {
    // An ended seat's names can be entered again, but not those that it has lost.
    Set<Integer> needed =
        configView.chains(table).stream()
            .filter(chain -> wasThereBefore(chain.getSubject(), lostInVersion))
            .filter(
                chain ->
                    !configView.losses().isInDirectory(chain, lostInVersion)
                        || configView.losses().mayHaveTaken(table, chain.getSubject(), id))
            .map(ListChain::getSubject)
            .collect(Collectors.toSet());
    if (needed.isEmpty()) {
      return Async.of(0);
    }
    return survey
        .ask(table, id, Peek.getDefaultInstance(), seat -> wasThereBefore(seat, lostInVersion))
        .map(
            earlier ->
                earlier
                    .latest()
                    .map(Survey.Sighting::seat)
                    .orElseGet(
                        () ->
                            whereItMayHaveBeen(
                                table,
                                id,
                                earlier.all().stream()
                                    .filter(each -> needed.contains(each.seat()))
                                    .toList())));
  }

  private boolean wasThereBefore(int seat, long version) {
    return configView.seat(seat).getJoinedVersion() < version;
  }

  /** If a seat's record may have gone too, nothing can tell a new name from a lost one. */
  private int whereItMayHaveBeen(int table, String id, List<Survey.Sighting> blanks) {
    int seat = 0;
    for (Survey.Sighting blank : blanks) {
      if (blank.refusal() != null) {
        // Nothing says that the name was ever in use, let alone stranded there.
        throw blank.refusal().code() != ErrorCode.STRANDED
            ? blank.refusal()
            : Refusals.unavailable(
                ("the name's directory entry may have been lost, and cluster %s, which may have the"
                        + " object, is retired and dark; bring it back, or abandon it")
                    .formatted(configView.seat(blank.seat()).getCluster()));
      }
      if (configView.losses().mayHaveTaken(table, blank.seat(), id)) {
        seat = Math.max(seat, blank.seat());
      }
    }
    return seat;
  }
}
