/** Commands about objects: {@code object}, {@code import} and {@code export}. */
package io.tenure.cli.data;
