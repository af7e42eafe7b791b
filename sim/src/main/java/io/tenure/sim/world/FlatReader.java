package io.tenure.sim.world;

import com.google.protobuf.Message;

/** Tells filters what a flat message says. It is a service, as the world knows no protocol. */
public interface FlatReader {
  Message read(byte[] flat);
}
