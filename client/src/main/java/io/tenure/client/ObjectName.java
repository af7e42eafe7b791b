package io.tenure.client;

record ObjectName(String className, String id) {
  @Override
  public String toString() {
    return className + "/" + id;
  }
}
