package io.tenure.core.layout;

import java.util.List;

/**
 * What a change of the configuration would do to saves.
 *
 * @param placement of the classes that it adds or changes, in each cluster
 * @param harms the saves that work now and would stop, in words
 */
public record SaveReview(List<ClassEffect> placement, List<String> harms) {}
