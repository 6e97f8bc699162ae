// Numbers and times as people read them. A value that is not known shows as a dash.

const known = (format) => (value) => (Number.isFinite(value) ? format(value) : "–");

export const count = known((n) => Math.round(n).toLocaleString("en-US"));

export const compact = known((n) =>
  n.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 }));

export const duration = known((ms) => {
  if (ms < 10) return `${Number(ms.toFixed(1))} ms`;
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 60_000) return `${Number((ms / 1000).toFixed(1))} s`;
  if (ms < 3_600_000) return `${Math.floor(ms / 60_000)} min`;
  if (ms < 172_800_000) return `${Math.floor(ms / 3_600_000)} h`;
  return `${Math.floor(ms / 86_400_000)} days`;
});

export const age = (time) => duration(Math.max(0, Date.now() - time));

export const instant = (time) => new Date(time).toISOString().replace("T", " ").replace("Z", "");
