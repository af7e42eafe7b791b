package io.tenure.client;

/** An object's class and id: what a session keeps its dealings under. */
record ObjectName(String className, String id) {
  @Override
  public String toString() {
    return className + "/" + id;
  }
}
