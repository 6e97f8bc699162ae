/** Reads the cron expressions of format 1. Each is rewritten when its schedule is next saved. */
package dev.skald.core.legacy.cron;
