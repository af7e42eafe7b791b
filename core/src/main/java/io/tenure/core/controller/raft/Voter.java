package io.tenure.core.controller.raft;

import io.microraft.RaftEndpoint;
import io.tenure.core.wire.VoterId;
import io.tenure.core.wire.VoterSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** One appointment of one host to the Raft group. See {@link VoterId}. */
public record Voter(String name, long serial, String address) implements RaftEndpoint {
  /**
   * Makes an even group odd, and never answers. MicroRaft commits on half of an even group, which a
   * majority of the group before or after a change of members need not overlap.
   */
  static final Voter ABSENTEE = new Voter("(absentee)", 0, "");

  public static long serial(int term, int count) {
    return (long) term << 32 | count;
  }

  public static int termOf(long serial) {
    return (int) (serial >>> 32);
  }

  static Voter of(VoterId id) {
    return new Voter(id.getName(), id.getSerial(), id.getAddress());
  }

  static List<Voter> of(VoterSet set) {
    return set.getVotersList().stream().map(Voter::of).toList();
  }

  /** The members as the library is to see them. */
  static List<RaftEndpoint> padded(List<Voter> voters) {
    var members = new ArrayList<RaftEndpoint>(voters);
    if (members.size() % 2 == 0) {
      members.add(ABSENTEE);
    }
    return members;
  }

  static List<Voter> unpadded(Collection<RaftEndpoint> members) {
    return members.stream().map(Voter.class::cast).filter(one -> !one.equals(ABSENTEE)).toList();
  }

  static VoterSet toSet(List<Voter> voters, long index) {
    var set = VoterSet.newBuilder().setIndex(index);
    voters.forEach(voter -> set.addVoters(voter.toId()));
    return set.build();
  }

  VoterId toId() {
    return VoterId.newBuilder().setName(name).setSerial(serial).setAddress(address).build();
  }

  @Override
  public Object getId() {
    return name;
  }
}
