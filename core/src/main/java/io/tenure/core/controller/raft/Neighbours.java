package io.tenure.core.controller.raft;

import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.DiskEvidence;
import java.util.List;

/** What a voter needs to know of the other hosts, beyond its own log. */
public interface Neighbours {
  /** The other hosts on the roster that an image leads to. */
  List<Peer> othersIn(ControlImage image);

  /** Some places to try for voters that have moved; others at the next call. */
  List<Address> some();

  /** Whether a working leader has that name on its roster at another address. */
  boolean mayBeClone(Peer peer);

  /** How much longer than usual they may take to answer, being short of CPU. */
  long graceNanos();

  /** What this voter tells them of its own disk. */
  DiskEvidence evidence();
}
