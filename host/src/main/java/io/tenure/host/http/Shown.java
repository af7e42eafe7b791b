package io.tenure.host.http;

import com.fasterxml.jackson.annotation.JsonValue;

/** The states or letters that answer a call which has changed nothing, so may still be refused. */
public record Shown(@JsonValue Object value, int bytes) implements Bulky {}
