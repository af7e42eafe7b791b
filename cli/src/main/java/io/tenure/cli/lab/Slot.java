package io.tenure.cli.lab;

/** One host's place in a lab. Its number counts from 1 in its cluster. */
record Slot(String cluster, int number, String rack) {
  String name() {
    return "h" + number;
  }

  String id() {
    return cluster + "/" + name();
  }

  String rackId() {
    return cluster + "/" + rack;
  }
}
