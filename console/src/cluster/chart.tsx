// Figures over time, with a mark wherever an epoch, a repair or a change of workers began.

import { useEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import { clock } from "../format";
import { Card } from "../parts";
import type { Sample, Timeline } from "../shapes";

export interface Line {
  name: string;
  /** The CSS variable with its colour. */
  tone: string;
  isDashed?: boolean;
  of: (sample: Sample, before?: Sample) => number | null;
}

interface Props {
  name: string;
  note: string;
  timeline: Timeline;
  lines: Line[];
  format: (value: number) => string;
  /** For figures whose peaks, during an import or a recovery, would flatten everything else. */
  isLogarithmic?: boolean;
}

/** One without a sample breaks every line, since nothing is known of the time up to the next. */
interface Point {
  time: number;
  sample?: Sample;
  before?: Sample;
}

/** A gateway takes a sample every second, for as long as it runs. */
const BREAK_MS_MAX = 3000;

const LINEAR: uPlot.Scale = { range: (_, __, highest) => [0, 1.1 * (highest || 1)] };
/** Strictly it is arcsinh, which has room for zero. */
const LOGARITHMIC: uPlot.Scale = { distr: 4, range: (_, __, highest) => [0, Math.max(10, 1.5 * highest)] };
const DECADES: uPlot.Axis = {
  splits: (_, __, ___, highest) => [0, 10, 100, 1e3, 1e4, 1e5, 1e6, 1e7].filter((split) => split <= highest),
  filter: (_, splits) => splits,
};

/** A CSS variable, which a canvas cannot look up for itself. */
const themed = (name: string) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

function options({ lines, format, isLogarithmic }: Props, marks: () => number[]): uPlot.Options {
  const axis = {
    stroke: themed("faint"),
    grid: { stroke: themed("rule"), width: 1 },
    ticks: { show: false },
    font: `11px ${themed("sans")}`,
  };
  const series = lines.map(({ name, tone, isDashed }, position): uPlot.Series => ({
    label: name,
    stroke: themed(tone),
    fill: position === 0 ? `${themed(tone)}14` : undefined,
    width: 1.75,
    dash: isDashed ? [6, 5] : undefined,
    points: { show: true, size: 4, fill: themed(tone), filter: (plot, line) => lonely(plot.data[line]!) },
    value: (plot, value, line, at) => {
      const shown = at === null ? plot.data[line]?.at(-1) : value;
      return shown == null ? "–" : format(shown);
    },
  }));
  const drawMarks = (plot: uPlot) => {
    const { left, top, width, height } = plot.bbox;
    // uPlot remembers the colour that it set last, and would write its labels in this one.
    plot.ctx.save();
    plot.ctx.fillStyle = themed("flagged");
    for (const x of marks().map((time) => plot.valToPos(time, "x", true))) {
      if (x >= left && x <= left + width) plot.ctx.fillRect(x, top, devicePixelRatio, height);
    }
    plot.ctx.restore();
  };
  return {
    width: 0,
    height: 0,
    ms: 1,
    padding: [12, 24, 0, 0],
    cursor: { y: false, drag: { x: false, y: false } },
    scales: { y: isLogarithmic ? LOGARITHMIC : LINEAR },
    axes: [
      {
        ...axis,
        size: 28,
        space: 90,
        incrs: [1, 5, 10, 30, 60, 120, 300].map((seconds) => 1000 * seconds),
        values: (_, times) => times.map(clock),
      },
      { ...axis, size: 64, ...(isLogarithmic && DECADES), values: (_, values) => values.map(format) },
    ],
    series: [{ label: "At", value: (_, time) => (time == null ? "present" : clock(time)) }, ...series],
    hooks: { draw: [drawMarks] },
  };
}

/** The values that no line would show, since they have no neighbours. */
function lonely(values: ArrayLike<number | null | undefined>): number[] {
  const positions = Array.from(values, (_, at) => at);
  return positions.filter((at) => values[at] != null && values[at - 1] == null && values[at + 1] == null);
}

export function Chart(props: Props) {
  const { name, note, timeline, lines } = props;
  const [frame, plot, marks] = [useRef<HTMLDivElement>(null), useRef<uPlot>(null), useRef<number[]>([])];
  useEffect(() => {
    const made = (plot.current = new uPlot(
      options(props, () => marks.current),
      [[]],
      frame.current!,
    ));
    const resizing = new ResizeObserver(([frame]) => made.setSize(frame!.contentRect));
    resizing.observe(frame.current!);
    return () => {
      resizing.disconnect();
      made.destroy();
    };
  }, []);
  useEffect(() => {
    const { samples, epochs, amendments } = timeline;
    marks.current = [...epochs, ...amendments].filter(({ dated }) => dated).map(({ claimed_ms }) => claimed_ms);
    const points = samples.flatMap((sample, at): Point[] => {
      const before = samples[at - 1];
      if (!before || sample.time_ms - before.time_ms <= BREAK_MS_MAX) return [{ time: sample.time_ms, sample, before }];
      return [{ time: before.time_ms + 1 }, { time: sample.time_ms, sample }];
    });
    const values = lines.map((line) => points.map(({ sample, before }) => (sample ? line.of(sample, before) : null)));
    plot.current?.setData([points.map(({ time }) => time), ...values]);
  }, [timeline]);
  return (
    <Card name={name} aside={note}>
      <div class="chart" ref={frame} />
    </Card>
  );
}
