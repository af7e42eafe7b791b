/** What a host asks of the operating system beyond what Java offers. */
package io.tenure.host.os;
