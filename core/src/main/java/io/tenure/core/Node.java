package io.tenure.core;

/** One host's core: every protocol, wired together. */
public final class Node {}
