/** A small bank: accounts, transfers, wires that need approval, and standing orders. */
package dev.skald.bank;
