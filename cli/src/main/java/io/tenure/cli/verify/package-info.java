/** The commands that hold Tenure to its promises: {@code check} and {@code simulate}. */
package io.tenure.cli.verify;
