/** Turns an audited history into rates, waits, gaps and plots. */
package dev.skald.verify.figures;
