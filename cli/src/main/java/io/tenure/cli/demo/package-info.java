/** {@code tenure demo}: trades on a lab of real hosts, through a launch, a crash and an outage. */
package io.tenure.cli.demo;
