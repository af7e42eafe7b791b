/** Labs: a group of real host processes on this machine, with delays and faults on demand. */
package io.tenure.cli.lab;
