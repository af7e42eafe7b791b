package io.tenure.client;

import java.util.Objects;

/** An object's class and id. */
public record ObjectName(String className, String id) {
  public ObjectName {
    Objects.requireNonNull(className, "className");
    Objects.requireNonNull(id, "id");
  }

  @Override
  public String toString() {
    return className + "/" + id;
  }
}
