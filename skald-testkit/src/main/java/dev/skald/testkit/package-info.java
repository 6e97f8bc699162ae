/**
 * Tests an application on the real runtime, in one thread and on virtual time. Start with {@link
 * dev.skald.testkit.Sim}.
 */
package dev.skald.testkit;
