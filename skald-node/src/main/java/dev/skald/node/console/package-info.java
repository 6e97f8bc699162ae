/** The web console: static files that call the admin API from the operator's browser. */
package dev.skald.node.console;
