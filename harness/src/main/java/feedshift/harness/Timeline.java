package feedshift.harness;

import feedshift.harness.Measurements.Metric;
import feedshift.harness.Measurements.Spread;
import java.util.List;
import java.util.Locale;

/** A round second by second, as a table and as a plot. */
record Timeline(Measurements measurements, List<Phase> phases, long startMs) {
  private static final int LEFT = 60;
  private static final int TOP = 50;
  private static final int WIDTH = 880;
  private static final int HEIGHT = 300;
  private static final int DECADES = 3;

  String csv() {
    StringBuilder csv =
        new StringBuilder(
            "second,phase,dc,events,pages,failed_pages,page_p50_ms,page_p99_ms,page_max_ms,ack_p50_ms,ack_p99_ms,"
                + "counter_p99_ms,visible_away_max_ms,schedule_lag_p99_ms,"
                + "failed_counter_reads,failed_writes,unix_s\n");
    for (Phase phase : phases) {
      for (int second = phase.from(); second < phase.to(); second++) {
        for (int dc = 0; dc < 2; dc++) {
          Spread pages = at(Metric.PAGE, dc, second);
          Spread acks = at(Metric.ACK, dc, second);
          List<Object> cells =
              List.of(
                  second,
                  phase.name(),
                  Share.DC_NAMES.get(dc),
                  at(Metric.EVENT, dc, second).count(),
                  pages.count(),
                  pages.failed(),
                  pages.ms(50),
                  pages.ms(99),
                  pages.ms(100),
                  acks.ms(50),
                  acks.ms(99),
                  at(Metric.COUNTER_READ, dc, second).ms(99),
                  at(Metric.VISIBLE_AWAY, dc, second).ms(100),
                  at(Metric.SCHEDULE_LAG, dc, second).ms(99),
                  at(Metric.COUNTER_READ, dc, second).failed(),
                  at(Metric.FAILED_WRITE, dc, second).count(),
                  startMs / 1000 + second);
          csv.append(String.join(",", cells.stream().map(String::valueOf).toList())).append('\n');
        }
      }
    }
    return csv.toString();
  }

  /** The p99 of each second in the worse data center, from 1 ms to 1 s on a log scale. */
  String svg() {
    StringBuilder svg = new StringBuilder();
    add(
        svg,
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 960 390' font-family='sans-serif' font-size='12'>");
    add(svg, "<rect width='960' height='390' fill='white'/>");
    for (int i = 0; i < phases.size(); i++) {
      Phase phase = phases.get(i);
      double left = x(phase.from());
      add(
          svg,
          "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s'/>",
          left,
          TOP,
          x(phase.to()) - left,
          HEIGHT,
          i % 2 == 0 ? "#eceff3" : "#f9fafb");
      add(
          svg,
          "<text x='%.1f' y='%d'>%s</text>",
          left + 3,
          TOP + 14 + i % 3 * 14,
          phase.name().replace('_', ' '));
      add(
          svg,
          "<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>",
          left,
          TOP + HEIGHT + 16 + i % 2 * 14,
          phase.from());
    }
    for (int ms : new int[] {1, 3, 10, 30, 100, 300, 1000}) {
      add(
          svg,
          "<path d='M%d %.1fh%d' stroke='%s' stroke-dasharray='3'/>",
          LEFT,
          y(ms),
          WIDTH,
          ms == 30 ? "#c0392b" : "#c5cad1");
      add(svg, "<text x='%d' y='%.1f' text-anchor='end'>%d ms</text>", LEFT - 6, y(ms) + 4, ms);
    }
    addLine(svg, Metric.ACK, "ack p99", "#d9822b", LEFT + 80);
    addLine(svg, Metric.PAGE, "page p99", "#1f6fb2", LEFT);
    add(svg, "<text x='%d' y='32'>each second, in the worse data center</text></svg>", LEFT + 150);
    return svg.toString();
  }

  private void addLine(StringBuilder svg, Metric metric, String label, String colour, int labelX) {
    add(svg, "<text x='%d' y='32' fill='%s' font-weight='bold'>%s</text>", labelX, colour, label);
    add(svg, "<polyline fill='none' stroke='%s' stroke-width='1.5' points='", colour);
    for (int second = 0; second < phases.getLast().to(); second++) {
      add(
          svg,
          "%.1f,%.1f",
          x(second + 0.5),
          y(Math.max(at(metric, 0, second).ms(99), at(metric, 1, second).ms(99))));
    }
    add(svg, "'/>");
  }

  private Spread at(Metric metric, int dc, int second) {
    return measurements.spread(metric, dc, second, second + 1);
  }

  private double x(double second) {
    return LEFT + WIDTH * second / phases.getLast().to();
  }

  private static double y(double ms) {
    return TOP + HEIGHT * (1 - Math.clamp(Math.log10(ms) / DECADES, 0, 1));
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void add(StringBuilder svg, String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
