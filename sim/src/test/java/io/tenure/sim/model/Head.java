package io.tenure.sim.model;

/**
 * A seat's record of the name.
 *
 * @param to the seat that a pointer leads to
 * @param write the number of the write whose state it has
 * @param generation an era and a count
 * @param unconfirmed no standby has it
 * @param read an heir has read it
 */
record Head(Kind kind, int to, int write, int generation, boolean unconfirmed, boolean read) {
  enum Kind {
    NONE,
    HELD,
    POINTER,
    /** A pointer that still has the state. */
    CARRYING
  }

  static final Head NONE = new Head(Kind.NONE, 0, 0, 0, false, false);

  private static final int COUNT_BITS = 10;

  static int generationOfEra(int era) {
    return era << COUNT_BITS;
  }

  static Head held(int write, int generation) {
    return new Head(Kind.HELD, 0, write, generation, false, false);
  }

  static Head pointer(int to, int generation) {
    return new Head(Kind.POINTER, to, 0, generation, false, false);
  }

  static Head carrying(int to, int write, int generation) {
    return new Head(Kind.CARRYING, to, write, generation, false, false);
  }

  boolean isNone() {
    return kind == Kind.NONE;
  }

  boolean isHeld() {
    return kind == Kind.HELD;
  }

  boolean isCarrying() {
    return kind == Kind.CARRYING;
  }

  boolean hasMoved() {
    return kind == Kind.POINTER || isCarrying();
  }

  boolean hasState() {
    return isHeld() || isCarrying();
  }

  boolean leadsTo(int seat) {
    return hasMoved() && to == seat;
  }

  /** An arrival is later than the pointer to it. */
  int lateness() {
    return 2 * generation + (isHeld() ? 1 : 0);
  }

  Head at(int otherGeneration) {
    return new Head(kind, to, write, otherGeneration, unconfirmed, read);
  }

  Head marked(boolean isUnconfirmed, boolean isRead) {
    return new Head(kind, to, write, generation, isUnconfirmed, isRead);
  }

  void addTo(Fingerprint print) {
    print.add(kind).add(to).add(write).add(generation).add(unconfirmed).add(read);
  }
}
