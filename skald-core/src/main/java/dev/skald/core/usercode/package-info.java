/**
 * Runs the application's code, and contains what throws, hangs or ends the process. {@link
 * dev.skald.core.usercode.UserCode} is the way in.
 */
package dev.skald.core.usercode;
