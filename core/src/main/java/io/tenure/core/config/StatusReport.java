package io.tenure.core.config;

import io.tenure.core.config.change.Casualties;
import io.tenure.core.config.change.ChainId;
import io.tenure.core.config.change.Gate;
import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.config.change.Handovers;
import io.tenure.core.config.change.HeldBack;
import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Release;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.SurveyReply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Turns a survey into a {@link GroupStatus}. */
final class StatusReport {
  private final GroupSurvey survey;
  private final long asker;
  private final Configuration configuration;
  private final Handovers handovers;
  private final List<HeldBack> heldBack;

  /** The clusters that would be needed if no list were known to be finished. */
  private final Set<Long> listed;

  StatusReport(GroupSurvey survey, long asker) {
    this.survey = survey;
    this.asker = asker;
    configuration = survey.configuration();
    handovers = new Handovers(configuration, survey);
    heldBack = HeldBack.in(configuration, handovers);
    listed = Handovers.needed(configuration, (_, _) -> false);
  }

  GroupStatus make(boolean settled) {
    Map<Long, Seat> latest = new LinkedHashMap<>();
    Seats.joinings(configuration).forEach(seat -> latest.put(seat.getClusterId(), seat));
    var clusters = new ArrayList<GroupStatus.Cluster>();
    var safe = new ArrayList<String>();
    var unarchived = new ArrayList<String>();
    for (Seat seat : latest.values()) {
      if (handovers.safeToSwitchOff(seat.getClusterId()) && replaced(seat)) {
        continue;
      }
      clusters.add(cluster(seat.getCluster(), seat.getClusterId(), KnownCluster.stateOf(seat)));
      if (survey.caughtUp() && isNeedless(seat.getClusterId())) {
        (isUnarchived(seat.getClusterId(), KnownCluster.stateOf(seat)) ? unarchived : safe)
            .add(seat.getCluster());
      }
    }
    // The operator goes by names, and an earlier cluster of the same one may still be needed.
    latest.values().stream()
        .filter(seat -> !isNeedless(seat.getClusterId()))
        .forEach(seat -> safe.remove(seat.getCluster()));
    for (ClusterCard card : survey.cards().all()) {
      if (!latest.containsKey(card.getId()) && survey.answers(card.getId())) {
        clusters.add(cluster(card.getName(), card.getId(), "unjoined"));
      }
    }
    clusters.sort(Comparator.comparing(GroupStatus.Cluster::name));
    List<GroupStatus.Handover> unfinished =
        handovers.unfinished().stream().map(this::handover).toList();
    List<String> unprotected = handovers.unprotected();
    return new GroupStatus(
        configuration.getVersion(),
        settled && survey.caughtUp(),
        clusters,
        lagging(settled),
        unfinished,
        unfinished.stream().filter(each -> !each.waitsFor().isEmpty()).toList(),
        unprotected,
        configuration.getClassesList().stream()
            .filter(type -> type.getSurvivesCluster() && !unprotected.contains(type.getName()))
            .map(ObjectClass::getName)
            .toList(),
        safe,
        unarchived);
  }

  private boolean isUnarchived(long cluster, String state) {
    ClusterCard card = survey.cards().get(cluster);
    return state.equals("retired")
        && handovers.safeToSwitchOff(cluster)
        && card != null
        && card.getUnarchived()
        && configuration.getClassesList().stream().anyMatch(ObjectClass::getHistory);
  }

  private boolean isSavedNowhere(ObjectClass type) {
    return Seats.joined(configuration).stream()
        .map(Seat::getClusterId)
        .allMatch(cluster -> survey.serves(cluster) && !survey.saves(cluster, type.getTable()));
  }

  private boolean isNeedless(long cluster) {
    return handovers.safeToSwitchOff(cluster)
        && (!listed.contains(cluster) || survey.isReleasedForGood(cluster));
  }

  private List<String> lagging(boolean settled) {
    if (!survey.caughtUp() && configuration.getVersion() > 0) {
      return List.of(
          "this host (it has restarted, and cannot yet tell if its version is the latest)");
    }
    return settled ? List.of() : survey.lagging();
  }

  /** Calling the name safe to switch off would point the operator at the rebuilt cluster. */
  private boolean replaced(Seat seat) {
    return Seats.joinings(configuration).stream()
        .anyMatch(
            other -> other.getId() > seat.getId() && other.getCluster().equals(seat.getCluster()));
  }

  /** Such a one has no line of its own. */
  private boolean hasNeedlessNamesake(String name) {
    return KnownCluster.all(configuration, survey.cards()).stream()
        .filter(other -> other.name().equals(name) && other.leftIn() != 0)
        .anyMatch(
            other ->
                survey.caughtUp()
                    && survey.answers(other.id())
                    && isNeedless(other.id())
                    && !isUnarchived(other.id(), other.state()));
  }

  private boolean maySetAside(Handovers.Unfinished handover) {
    return configuration.getRebuildsCount() > 0
        && !ChainId.isDirectory(handover.chain())
        && handover.waitsFor().isEmpty();
  }

  private GroupStatus.Cluster cluster(String name, long id, String state) {
    SurveyReply reply = survey.replies().getOrDefault(id, SurveyReply.getDefaultInstance());
    boolean answers = survey.answers(id);
    var notes = new ArrayList<String>();
    if (holdsUpAHandover(id)) {
      notes.add(
          "has lost records that were being handed over. If that does not end, make"
              + " any change, such as 'tenure config inject' with the present list");
    }
    if (state.equals("joined") && hasNeedlessNamesake(name)) {
      notes.add(
          "shares its name with a retired cluster that still runs. Nothing needs that one, so"
              + " switch its hosts off; `GET /v1/clusters` names them");
    }
    if (isUnarchived(id, state)) {
      notes.add(GroupStatus.AWAITS_ARCHIVER);
    }
    if (id == asker) {
      configuration.getClassesList().stream()
          .filter(this::isSavedNowhere)
          .forEach(
              type ->
                  notes.add(
                      "finds no cluster that can save class %s; add hosts, or `tenure class apply` rules that can be met"
                          .formatted(type.getName())));
    }
    heldBack.stream()
        .filter(each -> each.holder().getClusterId() == id)
        .forEach(each -> notes.add("refuses the " + each.describe()));
    if (!survey.release(id).atLeast(Release.V0_5_1)
        && Seats.of(configuration, id) != null
        && handovers.unfinished().stream().anyMatch(this::maySetAside)) {
      notes.add(
          "runs a release before 0.5.1. Until it is upgraded, a handover that must set a state"
              + " aside cannot end");
    }
    String refused = survey.cards().whyRefused(id);
    if (refused != null && id == asker) {
      notes.add(
          "has older data, and waits until every host is upgraded and running; `tenure cluster"
              + " recover` names those that do not answer");
    } else if (refused != null && !handovers.safeToSwitchOff(id)) {
      notes.add("is left out: " + refused);
    }
    if (reply.getHoldsVote()) {
      notes.add("has voted on version " + (reply.getVersion() + 1) + " and awaits the outcome");
    }
    if (reply.getAbstains()) {
      notes.add("was recovered, and abstains until enough other clusters answer it");
    }
    if (answers && Seats.of(configuration, id) != null && !reply.getHasStanding()) {
      notes.add("has no standing, so it grants nothing");
    }
    if (answers && !survey.serves(id)) {
      notes.add(survey.whyIdle(id));
    }
    if (answers
        && configuration.hasLeases()
        && !reply.getLeases().equals(configuration.getLeases())) {
      notes.add(LeaseSettings.mismatch("its leader", reply.getLeases(), configuration.getLeases()));
    }
    OptionalLong micros = survey.cards().measured(asker, id);
    return new GroupStatus.Cluster(
        name,
        state,
        !answers,
        reply.getVersion(),
        reply.getHosts(),
        reply.getHostsUpToDate(),
        micros.isPresent() ? Long.valueOf(micros.getAsLong() / 1_000) : null,
        notes);
  }

  private GroupStatus.Handover handover(Handovers.Unfinished handover) {
    ListChain chain = handover.chain();
    boolean directory = ChainId.isDirectory(chain);
    List<Seat> current =
        chain.getListsList().getLast().getMembersList().stream()
            .map(id -> Seats.byId(configuration, id))
            .toList();
    return new GroupStatus.Handover(
        directory
            ? "directory slot " + chain.getSubject()
            : Casualties.objectsOf(configuration, chain, handover.members().getFirst()),
        directory ? null : handovers.className(chain),
        chain.getSubject(),
        Seats.names(handover.members()),
        Seats.names(current),
        Seats.names(handover.waitsFor()));
  }

  /** Until the gate opens nothing is written off, so a list that lacks members may not finish. */
  private boolean holdsUpAHandover(long cluster) {
    Gone gone = Gone.in(configuration);
    return !Gate.isOpen(configuration)
        && handovers.unfinished().stream()
            .anyMatch(
                each ->
                    each.members().stream()
                        .filter(member -> member.getClusterId() == cluster)
                        .anyMatch(
                            member ->
                                gone.lost(member.getId(), each.chain().getTable(), Part.ANY)
                                    .isWrittenOff()));
  }
}
