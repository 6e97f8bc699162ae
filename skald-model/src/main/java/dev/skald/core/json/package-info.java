/** Applications' values as JSON: strict towards clients, and tolerant of fields added later. */
package dev.skald.core.json;
