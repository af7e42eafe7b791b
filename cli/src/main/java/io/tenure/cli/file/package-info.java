/** Reads the YAML and JSON files that users write, and the units in them. */
package io.tenure.cli.file;
