/** What the commands that ask a running cluster share: the connection, paging and output. */
package dev.skald.cli.remote;
