// A line chart of the last minute.

export const WINDOW_MILLIS = 60_000;

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [420, 176, 46, 8, 154];

function svg(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

/** The least round number that four grid steps need to reach `most`. */
function gridStep(most) {
  const power = 10 ** Math.floor(Math.log10(Math.max(most, 4) / 4));
  return power * [1, 2, 5, 10].find((times) => times * power * 4 >= most);
}

/** `series` are [field of a sample, tone]; `format` labels the axis. */
export function chart(label, samples, series, format) {
  const values = series.flatMap(([field]) => samples.map((sample) => sample[field]));
  const step = gridStep(Math.max(0, ...values.filter(Number.isFinite)));
  const now = samples.at(-1)?.time ?? 0;
  const x = (time) => LEFT + (WIDTH - LEFT) * (1 - (now - time) / WINDOW_MILLIS);
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * value) / (step * 4);

  const grid = [0, 1, 2, 3, 4].map((i) => i * step).flatMap((value) => [
    svg("line", { class: "grid", x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 7, y: y(value) + 4, "text-anchor": "end" }, value ? format(value) : "0"),
  ]);
  const times = [[LEFT, "start", "1 min ago"], [WIDTH, "end", "now"]].map(([at, anchor, text]) =>
    svg("text", { x: at, y: HEIGHT - 4, "text-anchor": anchor }, text));
  const lines = series.flatMap(([field, tone]) =>
    runs(samples, field).flatMap((run) => {
      const points = run.map((sample) => `${x(sample.time)},${y(sample[field])}`).join(" ");
      const floor = `${x(run.at(-1).time)},${BOTTOM} ${x(run[0].time)},${BOTTOM}`;
      return [
        svg("polygon", { class: `area ${tone}`, points: `${points} ${floor}` }),
        svg("polyline", { class: `line ${tone}`, points }),
      ];
    }));
  const frame = { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label };
  return svg("svg", frame, ...grid, ...times, ...lines);
}

/** The stretches of samples that have a value, so that a gap is drawn as a gap. */
function runs(samples, field) {
  const found = [[]];
  for (const sample of samples) {
    if (Number.isFinite(sample[field])) found.at(-1).push(sample);
    else found.push([]);
  }
  return found.filter((run) => run.length > 0);
}
