package dev.skald.verify.figures;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** A small SVG: panels of lines, stacked over one horizontal axis. */
public final class Plot {
  private static final int WIDTH = 720;
  private static final int LEFT = 64;
  private static final int RIGHT = 700;
  private static final int PANEL = 140;
  private static final int HEIGHT = 100;
  private static final int TOP = 46;
  private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");

  private final String title;
  private final String axis;
  private final double[] xs;
  private final List<Panel> panels = new ArrayList<>();
  private final Map<Double, String> marks = new TreeMap<>();

  private record Panel(String unit, boolean logarithmic, Map<String, double[]> lines) {}

  /** {@code xs} ascend, and are not negative. */
  public Plot(String title, String axis, double[] xs) {
    this.title = title;
    this.axis = axis;
    this.xs = xs.clone();
  }

  public Plot panel(String unit, boolean logarithmic) {
    panels.add(new Panel(unit, logarithmic, new LinkedHashMap<>()));
    return this;
  }

  /** Adds to the last panel a value for each x, by index. Values that aren't finite leave a gap. */
  public Plot line(String name, IntToDoubleFunction value) {
    panels.getLast().lines.put(name, IntStream.range(0, xs.length).mapToDouble(value).toArray());
    return this;
  }

  public Plot mark(double x, String text) {
    marks.put(x, text);
    return this;
  }

  public String svg() {
    int bottom = TOP + panels.size() * PANEL - (PANEL - HEIGHT) / 2;
    StringBuilder out = new StringBuilder();
    out.append("<svg xmlns='http://www.w3.org/2000/svg' font-family='sans-serif' font-size='11'");
    out.append(" viewBox='0 0 ").append(WIDTH).append(' ').append(bottom + 40).append("'>\n");
    out.append("<rect width='100%' height='100%' fill='white'/>\n");
    text(out, LEFT, 18, "font-size='14' font-weight='bold'", title);
    for (int i = 0; i < panels.size(); i++) {
      draw(out, panels.get(i), TOP + i * PANEL + (PANEL - HEIGHT) / 2);
    }
    double step = roundUp(end() / 8);
    for (int tick = 0; tick * step <= end(); tick++) {
      text(out, x(tick * step), bottom + 15, "text-anchor='middle'", Scorecard.number(tick * step));
    }
    text(out, (LEFT + RIGHT) / 2, bottom + 32, "text-anchor='middle'", axis);
    int row = 0;
    for (Map.Entry<Double, String> mark : marks.entrySet()) {
      int x = x(mark.getKey());
      path(out, "M" + x + " " + TOP + "V" + bottom, "stroke='#888' stroke-dasharray='3'");
      text(out, x, TOP - 3 - 11 * (row++ % 2), "text-anchor='middle' fill='#555'", mark.getValue());
    }
    return out.append("</svg>\n").toString();
  }

  private void draw(StringBuilder out, Panel panel, int top) {
    double highest =
        panel.lines.values().stream()
            .flatMapToDouble(Arrays::stream)
            .filter(Double::isFinite)
            .reduce(2, Math::max);
    double step = panel.logarithmic ? 1 : roundUp(highest / 4);
    int steps = (int) Math.ceil(scaled(panel, highest) / step);
    for (int i = 0; i <= steps; i++) {
      int y = top + HEIGHT - HEIGHT * i / steps;
      path(out, "M" + LEFT + " " + y + "H" + RIGHT, "stroke='#ddd'");
      double value = panel.logarithmic ? Math.pow(10, i) : i * step;
      text(out, LEFT - 5, y + 4, "text-anchor='end'", Scorecard.number(value));
    }
    text(out, LEFT, top - 6, "font-weight='bold'", panel.unit);
    int index = 0;
    for (Map.Entry<String, double[]> line : panel.lines.entrySet()) {
      String colour = COLOURS.get(index % COLOURS.size());
      StringBuilder points = new StringBuilder();
      double[] values = line.getValue();
      for (int i = 0; i < values.length; i++) {
        if (Double.isFinite(values[i])) {
          long y = top + HEIGHT - Math.round(HEIGHT * scaled(panel, values[i]) / (steps * step));
          points.append(i > 0 && Double.isFinite(values[i - 1]) ? 'L' : 'M');
          points.append(x(xs[i])).append(' ').append(y);
        }
      }
      path(out, points.toString(), "fill='none' stroke-width='1.5' stroke='" + colour + "'");
      text(out, LEFT + 220 + 105 * index++, top - 6, "fill='" + colour + "'", line.getKey());
    }
  }

  private static double scaled(Panel panel, double value) {
    return panel.logarithmic ? Math.log10(Math.max(1, value)) : value;
  }

  private double end() {
    return xs.length == 0 ? 1 : Math.max(1, xs[xs.length - 1]);
  }

  private int x(double value) {
    return (int) Math.round(LEFT + (RIGHT - LEFT) * value / end());
  }

  /** To 1, 2 or 5 times a power of ten. */
  private static double roundUp(double value) {
    double power = Math.pow(10, Math.floor(Math.log10(value)));
    double leading = value / power;
    return power * (leading <= 1 ? 1 : leading <= 2 ? 2 : leading <= 5 ? 5 : 10);
  }

  private static void path(StringBuilder out, String points, String style) {
    out.append("<path d='").append(points).append("' ").append(style).append("/>\n");
  }

  private static void text(StringBuilder out, int x, int y, String style, String words) {
    out.append("<text x='").append(x).append("' y='").append(y).append("' ").append(style);
    out.append('>').append(words.replace("&", "&amp;").replace("<", "&lt;")).append("</text>\n");
  }
}
