package io.tenure.sim.model;

import it.unimi.dsi.fastutil.HashCommon;

/** States are told apart by 64 bits, so that a hundred million fit into memory. */
final class Fingerprint {
  private long value;

  Fingerprint add(int number) {
    value = HashCommon.murmurHash3(value + number + 1);
    return this;
  }

  Fingerprint add(boolean flag) {
    return add(flag ? 1 : 0);
  }

  Fingerprint add(Enum<?> constant) {
    return add(constant.name().hashCode());
  }

  long value() {
    return value;
  }
}
