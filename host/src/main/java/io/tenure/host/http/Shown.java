package io.tenure.host.http;

/** The states or letters that answer a call which has changed nothing, so may still be refused. */
public interface Shown extends Bulky {}
