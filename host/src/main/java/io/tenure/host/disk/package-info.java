/** The {@code Disk} port on a real folder. Nothing else in a host touches the data folder. */
package io.tenure.host.disk;
