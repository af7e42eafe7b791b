/** Recipes for game servers, on the Java client alone. docs/trades.md explains them. */
package io.tenure.examples;
